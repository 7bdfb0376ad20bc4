# sql/real-key-of-using-is-changed

**Found by** an independent check of [the rounding of `REAL` columns](real-column-misses-its-own-value.md), which had caused it.

**Showed.** Where `USING`, `UNION`, `INTERSECT` or `EXCEPT` met a `REAL` cast, a column's 0.2 came out as 0.20000000298023224. Filters missed it, copies stored it, and a `DELETE` by such a copy removed the wrong rows.

**Cause.** The pass rounded the columns of the step's inputs, which the step also gives out.

**Fix.** A join rounds only its keys, and so do `INTERSECT` and `EXCEPT`, which are joins. A `UNION` ranks its distinct rows among those that are equal as `REAL`s, and drops a cast's row if a column has its like. That costs a window over those rows. `DISTINCT ON` the rounded keys would be shorter, but of a column's 0.1 and 0.1000000001 it would drop one, and a comparison of two columns tells them apart.

The pass's other places round only the operands of a test. `nullif` gives its unrounded value, and the rows of `IN (SELECT …)` are seen by nothing else.

**Test.** The case, and `sql/real-is-rounded-only-as-a-key`.
