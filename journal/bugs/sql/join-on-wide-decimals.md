# sql/join-on-wide-decimals

**Showed.** A table is joined to its totals, with `WHERE r.cost * 1.5 >= t.total` on a `sum` of decimals. It fails with "Invalid comparison
operation: Decimal256(76, 3) >= Decimal128(38, 3)". With `=` against a sum of `BIGINT`, the error is internal, or "a fragment is malformed".

**Cause.** Such decimals are compared in 76 digits. That cast was moved into the small side, whose columns have at most 38.

**Fix.** The cast stays in the join's condition, and is never a key or a column of a side.

**Test.** `script::gateway` in the `queries` suite of `tallyfold-node`.

**Cost.** A broadcast join whose only equality is of such decimals tests every pair of rows.
