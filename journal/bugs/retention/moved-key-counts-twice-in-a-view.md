# retention/moved-key-counts-twice-in-a-view

**Found by.** An independent check of the core.

**Showed.** A keyed row expired into a view while a transaction deleted or moved it. The `COMMIT` succeeded, and the view kept the row. No release had this.

**Cause.** The fix of deleted-key-survives-an-equal-update raised a removal's snapshot to that of its check, and the ledger looks for a fold only since then.

**Fix.** The check itself looks for an expiry since the first read.

**Test.** `statements::no_view_shows_a_removed_row_that_has_expired` in `queries`.

**Cost.** None.
