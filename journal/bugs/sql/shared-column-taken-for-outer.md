# sql/shared-column-taken-for-outer

**Showed.** In `WHERE meter IN (SELECT meter FROM a JOIN b USING (meter))`, the inner `meter` meant the outer query's column. So did a name
that is ambiguous inside the subquery, which PostgreSQL refuses.

**Cause.** DataFusion keeps both sides' columns. Where it finds a name twice in a subquery, it goes on to look in the query around.

**Fix.** In a subquery that can read another's row, `syntax/ambiguity.rs` writes each shared column with its table, and refuses a name that
two tables have.

**Test.** `script::meaning` in the `queries` suite of `tallyfold-node`.

**Cost.** None.
