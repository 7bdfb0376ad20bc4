# sql/difference-of-means-misses-a-half

**Showed.** `round(avg(today) - avg(yesterday), 3)` over four readings a day was one digit off for 111 of 1,000 meters, such as 0.015 for 0.0155, and was called exact.

**Cause.** The means were doubles. Their difference keeps their absolute error, which is far more than the last bits that [the earlier fix](arithmetic-misses-a-half.md) allowed for.

**Fix.** Such values are [computed in decimals](../../numerics.md), and that earlier fix is deleted.

**Test.** `dialect/cases.txt` in the `queries` suite, which PostgreSQL is held to as well, and the type `numeric` in `differ.py`.
