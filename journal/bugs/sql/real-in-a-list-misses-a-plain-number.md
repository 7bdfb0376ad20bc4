# sql/real-in-a-list-misses-a-plain-number

**Found by** [an independent check of typing](../../checks/fifth-check-of-typing-and-the-store.md).

**Showed.** With a `REAL` column that holds 0.3, `x IN (0.5::real, 0.3)` missed that row, as did `= ANY` and `BETWEEN`. A stored 1e-60 made `x > 0::real` fail. No release had this.

**Cause.** The first fix of [a column that misses its own value](real-column-misses-its-own-value.md) rounded the column if one constant was a `REAL`, and left the other constants doubles.

**Fix.** That fix was undone. The one in its place rounds all the items of such a list.

**Test.** The case.
