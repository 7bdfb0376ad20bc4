# saving/retiring-together-stops-answers

**Showed.** With all three replicas retired at once, no holder had every batch until the copying ended, and queries got 503.

**Cause.** Each was replaced before the last successor was whole, and a leaving replica fetched no new batches.

**Fix.** A replica that has every batch is not moved while another move of its partition is unfinished. A leaving replica goes on fetching until it is released.

**Test.** `layout::some_holder_has_every_batch_while_all_replicas_retire_together` in the ingest crate's `stories`.

**Cost.** Several replicas of one partition retire one after another.
