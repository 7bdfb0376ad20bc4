# sql/real-is-not-rounded-in-a-fill

**Found by** an independent check of [the rounding of `REAL` columns](real-column-misses-its-own-value.md).

**Showed.** A `REAL` column missed its own value in `ALTER COLUMN … USING x = 0.1::real`, and in a `BETWEEN` or a list that also had a double.

**Cause.** A fill was planned over columns without their notes. The operands of a `BETWEEN` or a list were judged as one.

**Fix.** A fill is planned with the notes, and such a test is split in two. A fill is computed on reading, so a later change between `REAL` and `DOUBLE PRECISION` would change its values. Where it would, the column is now replaced as for any other change of type, with that change's limits.

**Test.** The case, and `sql/real-is-rounded-only-as-a-key`.
