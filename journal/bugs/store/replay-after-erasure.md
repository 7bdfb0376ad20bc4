# store/replay-after-erasure

**Showed.** A producer retried a batch at a worker after one of its rows had been erased. The deleted name was then in the logs of all three replicas for good.

**Cause.** A worker copied a batch before it asked whether it was a replay, and a quiet log was never rewritten for so few dead bytes.

**Fix.** In a table that has had an erasure, every node looks the identity up before it copies, also for a replacement. And a shard that has been erased rewrites its log whenever it collects an uncommitted copy, which covers a retry that was already on its way.

**Test.** `garbage::a_worker_does_not_copy_the_late_retry_of_a_batch_or_a_replacement_after_an_erasure`, in ingest's stories, and `erasure::a_late_copy_of_erased_rows_leaves_the_disk_once_it_is_fenced`, in the store's suite.

**Cost.** In such a table, each batch that is sent to a worker takes one more round trip to its gateway.
