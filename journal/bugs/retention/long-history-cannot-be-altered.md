# retention/long-history-cannot-be-altered

**Found by.** An independent check of the fixes of SQL writes.

**Showed.** A default could not be added to 4,200 daily rows under a retention. No release had this.

**Cause.** Each day's rewritten rows need a batch, and those counted among a transaction's 4,096.

**Fix.** The small batches that a commit stages do not count. The ledger's limit on one request bounds them.

**Test.** `lifetimes::a_long_history_is_updated_at_once` in `queries`.

**Cost.** None.
