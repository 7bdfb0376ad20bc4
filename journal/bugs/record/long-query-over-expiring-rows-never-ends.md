# record/long-query-over-expiring-rows-never-ends

**Showed.** Beside a feed under a retention of 5 s, a query of two fragments that takes 8 s got its timeout after 75 s.

**Cause.** Workers serve only under their newest watermark, so the second fragment could not read the first one's snapshot, and the query began again. It takes a query that outlasts a step, which is up to a 24th of the retention.

**Fix.** A query that has been overtaken twice [pins its rows](../../pinned-rows.md) on one replica of each shard.

**Test.** The case, the checker `record/_pinned.py`, and `expiry::a_query_that_outlasts_steps_of_the_retention_has_the_rows_of_its_snapshot` in the node's `queries`.
