# edits/shared-rows-outlast-a-shorter-retention

**Found by** an independent check of changes to tables. Its lines of code are those of release 0.6.

broken promise · unusual use · P33, D6

**Showed.** a table without a key has 16,500 batches of one day, and all are updated. Its retention is then cut from 35 days to 337 minutes. The 8,250 rows that are 665 minutes old still count 30 s later, in 2 runs of 2. Without the `UPDATE` they go. They stay until the day's newest row expires, where two steps are 28 minutes.

**Cause.** crates/node/src/writes/shared_batches.rs:35 gives all rows of one step of the present retention, up to a day, one batch and its last time.

**Fix.** Rows now share a batch by the step of the shortest retention that could still matter to them, which is 23/24 of their age. Each step divides the longer ones, so under any longer retention the batch goes when its rows' origins would have. Under any shorter one the whole batch is due at once. To expire each row by its origin's last time was the other option, but that changes every reader.

Such an `UPDATE` makes up to about 650 more batches each time that its buffers are full, if its rows have every age from a second to 24 days (reasoned). One that has made 40,960 batches goes on by the steps of the present retention, so that it does not run out of batches. Its further rows may still be a day late, and so may rows from the future by a 24th of their lead.

**Test.** The case, and `shared_rows_follow_any_shorter_retention` in the node's `queries`.
