# retention/longer-view-retention-loses-rows

**Showed.** In an independent check of retention, a view's retention was cut to 10 days and set back to `'forever'`. Rows of 60 and 40 days ago then vanished from it as they expired from its table.

**Cause.** The watermark of its states had risen to the short retention's limit. It never falls, and so hid the later folds.

**Fix.** From version 11 it rises only just past the groups that expire. Those come from rows that have left the table, so it stays below the rows that remain. The exceptions are an old row in a young batch, and the rest of a bucket that was dropped in part. While the table may have such rows, the ledger refuses a retention that could not keep them.
A watermark for each span of snapshots would need no refusal, but changes what every store counts.

**Test.** The case, and `state_tables::a_view_keeps_all_rows_under_a_longer_retention` in the node's `queries`. The refusal has `a_view_refuses_a_retention_that_it_cannot_keep`.
