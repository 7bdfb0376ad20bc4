# sql/subquery-with-a-lateral-passes-for-correlated

**Found by.** A lead of an independent check of queries, which was then run.

**Showed.** A scalar subquery that holds a `LATERAL` was refused beside a table's rows, as if it read them.

**Cause.** `cut.rs` went by DataFusion's list of outer references, which has those that the subquery resolves itself.

**Fix.** It asks `is_correlated`, as the other passes do.

**Test.** The case, and `scripts/subqueries.slt` in the node's `queries`.

**Cost.** None.
