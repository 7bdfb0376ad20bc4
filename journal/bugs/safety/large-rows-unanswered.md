# safety/large-rows-unanswered

**Showed.** A node of 256 MiB confirmed a row of 8 MB, and then gave `SELECT *` a 413. So did one of 4 GiB with a row of 66 MB.

**Cause.** A streamed row counts 13 times its size against 3/16 of `memory_bytes`, but a batch may hold a row of 1/16.

**Fix.** Such a row counts as at most three quarters of that budget, so it goes alone. Larger ones, which a query can compute, count as before.

**Test.** `the_largest_row_of_a_batch_goes_alone` in `tallyfold-query`. Rows of 8 and 16 MB on 256 MiB, 60 MB on 1 GiB and 66 MB on 4 GiB were read over HTTP and PostgreSQL, and the node's process stayed below `memory_bytes`.

**Cost.** While a client reads such a row, other queries' groups are shuffled, and their large rows are refused.

**Open.** A query still gets a 413 if two partitions each send it such a row: `two_partitions_may_each_send_a_large_row` is expected to fail.
Under a plain `LIMIT`, a row of 16 MB on 256 MiB or 60 MB on 1 GiB runs the node out of memory, and the query is ended. So is any that selects a row of 30 MB which the former version confirmed on 256 MiB, and a `LIMIT 5` over such a batch of 60 MB in 5,000 rows.
All those rows can be fetched with their batch, backed up, restored, and deleted by a condition on another column.

**Not done.** A source cannot wait for room, since an ordered merge needs a row of each. Counting fewer copies would only move the limit.
No limit on new rows is small enough for any number of partitions, and it would not help those that are confirmed.

**Attack.** An independent check read the fix, and did not break it. It never counts a row higher than before, so no query that was answered alone is now refused.
