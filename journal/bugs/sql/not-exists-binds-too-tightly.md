# sql/not-exists-binds-too-tightly

**Showed.** `WHERE NOT EXISTS (…) IS NULL` keeps none of 3 rows; PostgreSQL keeps all, since `NOT` applies last.

**Cause.** The parser reads `NOT EXISTS (…)` as one operand.

**Fix.** The `NOT` is lifted above each tighter operator that follows.

**Test.** `script::meaning` in the `queries` suite of `tallyfold-node`.

**Cost.** None.
