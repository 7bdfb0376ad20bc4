# sql/any-of-none-drops-the-aggregate

**Showed.** `SELECT sum(kwh) = ANY('{}') FROM readings` gives 5 rows instead of 1. An empty array is what a driver sends for an empty list.

**Cause.** The whole test was replaced by a constant, and the aggregate went with it.

**Fix.** The value stays, as in `false AND x IS NULL`.

**Test.** `script::meaning` in the `queries` suite of `tallyfold-node`.

**Cost.** None.
