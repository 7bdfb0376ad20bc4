# reads/barrier-computes-a-column-on-others-rows

**Found by** an independent check of what SQL clients get.

**Showed.** A barrier view computed a column such as `code::INT`. With `WHERE value > 0`, or an aggregate over a union, that was computed on other suppliers' rows, and the error quoted their values.

**Cause.** The reader's expression was judged at the view's mark, where it only compared a column. Further down the view's own expression took that column's place, and was judged by `may_fail`, which lists only common failures, or not at all. A view's own aggregate was taken below its join in the same way.

**Fix.** `barrier::admits` follows each column down the view, and lets an expression pass only if it stays leakproof. Within a view, the pushdown, its counts and early aggregates ask `is_leakproof` too, and `cut` moves nothing else below a condition that it has kept. A condition on a computed column of a joined view is now tested after the join, and an aggregate of one is not taken below a join at the gateway, so such queries move more rows. The view's own conditions and subqueries still meet every row, so [errors quote no value](barrier-quotes-anothers-value.md).

**Test.** The case, and `no_column_of_a_view_is_computed_on_the_rows_of_another`.
