# sql/guard-of-a-division

**Showed.** `WHERE kwh = 0 OR 6 / kwh IN (SELECT …)` fails with "division by zero", and so do a guarded division in `EXISTS`, in a scalar
subquery under `CASE`, and in `HAVING`. PostgreSQL answers, and sql.md promises that `AND`, `OR` and `CASE` guard.

**Cause.** The quotient became the key of a lookup or a join, and keys are worked out for all rows first.

**Fix.** A key that may fail takes the conditions that lead to it along, in a `CASE`: those around its subquery (`joins/guards.rs`), and the
earlier ones inside it (`joins/matching.rs`). A guard that is itself a subquery is not taken along, so that form can still fail with an
error.
A division by a constant zero counts as one that may fail, and `false AND …` is false at once.

**Test.** `script::subqueries` in the `queries` suite of `tallyfold-node`.

**Cost.** None.
