# store/ack-outlives-disk

**Showed.** A gateway was paused between the copies and the commit. All three replicas got new disks, each after `healthy`, and the batch was then confirmed.

**Cause.** A commit could rest on acknowledgements of any age, and nothing repairs a copy before its commit.

**Fix.** A worker that starts has each of its partitions begin a new epoch, so the ledger refuses older commits and they are copied again. It reports itself whole only after that, and only through that snapshot. It does the same when it finds an uncommitted copy damaged.

**Test.** `fences::a_batch_is_not_committed_on_the_word_of_disks_that_have_been_replaced` and `fences::a_batch_is_not_committed_on_the_word_of_a_copy_that_has_been_found_rotten` in the ingest crate's `stories`.

**Cost.** One record in the ledger for each partition of a worker that starts. The batches that are under way then, and those that open transactions have staged there, are copied again. One new message.
