# writes/default-is-cast-too-early

**Showed.** An independent check of writes set the default of a `DECIMAL(6,2)` to 0.2345 and widened the column. New rows got 0.2300.

**Cause.** Only the value after the cast was kept.

**Fix.** Where the cast changes a constant, `ColumnDefault::Cast` keeps it in its own type too. A new type starts from that, and `INSERT` and `COPY` read a wall-clock time in their own session's zone. Batches get the value from the declaration, so that a retry has the same rows.

**Test.** The case, and `writes.slt` in the node's `queries`.

**Cost.** It needs version 11. A default from before must be set again.
