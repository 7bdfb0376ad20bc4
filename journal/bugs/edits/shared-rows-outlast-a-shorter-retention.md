# edits/shared-rows-outlast-a-shorter-retention

**Found by** an independent check of changes to tables. Its lines of code are those of release 0.6.

broken promise · unusual use · P33, D6

**Showed.** a table without a key has 16,500 batches of one day, and all are updated. Its retention is then cut from 35 days to 337 minutes. The 8,250 rows that are 665 minutes old still count 30 s later, in 2 runs of 2. Without the `UPDATE` they go. They stay until the day's newest row expires, where two steps are 28 minutes.

**Cause.** crates/node/src/writes/shared_batches.rs:35 gives all rows of one step of the present retention, up to a day, one batch and its last time.

**Fix.** It is open. This has been proposed: each such row records its origin's last time. Expire it by that, as a table with `expiry = 'row'` does by the time column.

**Test.** The case, which is expected to fail.
