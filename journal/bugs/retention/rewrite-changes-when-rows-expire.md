# retention/rewrite-changes-when-rows-expire

**Found by.** An independent check of retention.

**Showed.** After `ALTER COLUMN … TYPE` or an `UPDATE`, rows from a batch without times expired with the other rows, and old rows outlasted the retention beside newer ones.

**Cause.** The new rows of a table without a key went into one buffer, whose batch expired by its own newest row.

**Fix.** Each new row is staged with others whose old batches end in the same step, and that batch's times are widened to the step's end. See [the design](../../lifetime-of-updated-rows.md).

**Test.** `lifetimes::*` in `queries`, which hold a rewritten table to an untouched twin at every step.

**Cost.** An `UPDATE` of such a table makes a few more queries, and one batch for each step. Until version 11 is active, only rows without a time are kept apart.
