# retention/update-of-a-year-times-out

**Found by.** An independent check of the fixes of SQL writes.

**Showed.** An `UPDATE` of 365 daily batches under a retention ran into its timeout. No release had this.

**Cause.** To find the lifetimes of its rows took two queries for each day of each chunk.

**Fix.** The spans that the ledger has of each step place most rows without a query. The days' many small batches are staged side by side, and have a limit of their own. See [the design](../../lifetime-of-updated-rows.md).

**Test.** Its case, since it is a matter of speed.

**Cost.** It still takes longer than without a retention.
