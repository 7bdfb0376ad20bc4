# retention/update-of-an-overdue-row-gets-410

**Found by.** An independent check.

**Showed.** In a history, an `UPDATE` of a row that still counted got a 410, in a table with `expiry = 'row'` and no key.

**Cause.** The row was older than the table's limit, and had come in beside newer ones. Its new batch had no such neighbour.

**Fix.** That batch is widened to the limit. The row still expires by its own time.

**Test.** `lifetimes::a_row_that_counts_is_updated_however_old` in `queries`.

**Cost.** None.
