# saving/full-workers-never-relieved

**Showed.** When all workers were full, new ones got no partition, nothing was saved, and the status said `healthy`.

**Cause.** A full worker counted as down, so the plan saw nobody to copy from.

**Fix.** A worker that answers is a source. A partition is added when full disks keep all from taking batches and three workers can. Until then the cluster is not `healthy`.

**Test.** `disks::new_workers_relieve_those_that_have_all_filled_up` in the ingest crate's `stories`.

**Cost.** None.
