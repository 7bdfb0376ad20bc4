# store/erasure-misses-expired-cells

**Showed.** A deleted name stayed in a view's files if its batch expired before the worker had looked for the deleted rows.

**Cause.** A rollup's first page keeps expired cells, and a deletion finds no rows among expired batches.

**Fix.** Each erasure cuts the expired cells out of the first page. It also removes the checkpoint of a shard that has no batch left to restore it for, and no longer counts as done if an old blob could not be removed.

**Test.** `erasure::a_rollup_forgets_rows_that_expired_meanwhile` in the node's `queries` suite.

**Cost.** One page of each rollup is written again in each round, and a checkpoint syncs its folder once more.
