# saving/lone-worker-never-replaced

**Showed.** A dead worker that was alone in its site was never replaced, though other sites had workers to spare.

**Cause.** The plan always waited for a site to come back.

**Fix.** After ten times `replace_after_ms` it takes a worker of another site. The replica moves back when the site returns.

**Test.** `layout::a_worker_that_was_alone_in_its_site_is_replaced_in_the_end` in the ingest crate's `stories`.

**Cost.** Copying, in an outage of a site that lasts over ten minutes.
