# sql/not-in-of-a-computed-null

**Showed.** `SELECT n FROM generate_series(1, 3) n WHERE nullif(n, 2) NOT IN (SELECT m FROM generate_series(5, 6) m)` keeps 2, whose test is
unknown.

**Cause.** DataFusion minds NULLs in `NOT IN` only if some column, and not the expression, is declared to have them.

**Fix.** The subquery's column is always declared so.

**Test.** `script::subqueries` in the `queries` suite of `tallyfold-node`.

**Cost.** None.
