# clients/binary-copy-misreads-a-mixed-double

**Found by.** An independent check of [the fix for computed doubles](binary-copy-misreads-a-computed-double.md).

**Showed.** `CREATE TABLE AS` made a column of `coalesce(r, d * 2)`, where `r` is a `REAL`. A binary `COPY` of the 32-bit integer 1,000,000,000 stored 0.0047, where PostgreSQL refuses it (P21). `02dc40cf` has it too.

**Cause.** `of_call` in `typing/reals.rs` gave `Neither` for a computed double, so a `REAL` among the alternatives won. A column that could not be followed, as through `unnest`, also counted as a `REAL`.

**Fix.** Whatever is not known to be a `REAL` now counts as a double, for which four bytes are refused. Columns are followed through `unnest` and into lateral subqueries.

**Test.** The case, and `a_column_that_a_query_makes_takes_a_binary_real_only_if_postgresql_has_one` in `end_to_end`.
