# clients/binary-copy-misreads-a-mixed-double

**Found by.** An independent check of [the fix for computed doubles](binary-copy-misreads-a-computed-double.md).

**Showed.** `CREATE TABLE AS` made a column of `coalesce(r, d * 2)`, where `r` is a `REAL`. A binary `COPY` of the 32-bit integer 1,000,000,000 stored 0.0047, where PostgreSQL refuses it (P21). `02dc40cf` has it too.

**Cause.** `of_call` in `typing/reals.rs` gives `Neither` for a computed double, so a `REAL` among the alternatives wins. A column that cannot be followed, as through `unnest`, also counts as a `REAL`.

**Fix.** Open, and not tried. `ALTER COLUMN … TYPE DOUBLE PRECISION` marks the column.

**Test.** The case, which is expected to fail.
