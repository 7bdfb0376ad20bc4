# retention/finalize-bars-a-longer-view

**Showed.** An independent check of [that fix](longer-view-retention-loses-rows.md) upgraded a cluster, and could not lengthen a view's retention although its table had only fresh rows. No release had this.

**Cause.** Batches from before version 11 were taken to begin with their shard's zone map, which still spans expired rows.

**Fix.** For this rule they are taken to begin at their table's watermark.

**Test.** `rows_that_expired_before_version_11_are_not_taken_to_be_there` in the ledger's rules.

**Cost.** If such a batch does hold a row as old as a dropped group, the view loses that row as before.
