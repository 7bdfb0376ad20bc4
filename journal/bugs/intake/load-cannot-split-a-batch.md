# intake/load-cannot-split-a-batch

**Showed.** An independent check of the ways in could not load 2 MB into nodes of 256 MiB.

**Cause.** Batches were sized for the default limit, and a 413 ended the load.

**Fix.** A refused batch is halved, and each half waits for the one before.

**Test.** The case, and `load::altered::a_batch_that_is_too_large_for_the_cluster_is_halved` in `end_to_end`.
