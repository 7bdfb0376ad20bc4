# sql/empty-subquery-is-zero

**Showed.** `SELECT DISTINCT (SELECT 1 FROM … LIMIT 1), …` gave 0 for a subquery that had no row, or failed. `differ.py` found it.

**Cause.** DataFusion declares a scalar subquery never NULL if its column is not, and its grouping then drops the NULLs.

**Fix.** Such a column is declared nullable before the plan runs at the gateway.

**Test.** The end of `subqueries.slt`.
