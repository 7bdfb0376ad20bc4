# retention/old-row-cannot-be-corrected

**Found by.** An independent check of retention.

**Showed.** An `UPDATE` of a row that was older than the retention, and still counted with its batch, got a 410.

**Cause.** The row became a batch of its own, which was too old.

**Fix.** See [rewrite-changes-when-rows-expire](rewrite-changes-when-rows-expire.md).

**Test.** `lifetimes::updated_rows_expire_with_their_batches` in `queries`.

**Cost.** None.
