# sql/real-column-misses-its-own-value

**Found by** an independent check of the clients.

**Showed.** A `REAL` column that was given 0.1 was not found by `= 0.1::real`, nor by a `float4` parameter.

**Cause.** The column is a double and keeps all that it is given, while a cast and a parameter are rounded.

**Fix.** A `REAL` is rounded where it is compared with a constant of that type. Such a condition skips no batches. A `DOUBLE PRECISION` column from before version 11 has no note of its type, and counts as a `REAL`. Arithmetic still sees all the digits.

**Test.** The case.
