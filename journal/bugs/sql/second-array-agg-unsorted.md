# sql/second-array-agg-unsorted

**Showed.** Over groups sorted by meter, `array_agg(meter)` gives 2, 1, 3 if `array_agg(span ORDER BY kwh)` of intervals stands beside it.
PostgreSQL gives 1, 2, 3.

**Cause.** DataFusion sorts all of an aggregate's rows for the one call that has an order.

**Fix.** Beside such a call, the rows are numbered first, and the other calls are ordered by that number.

**Test.** `script::gateway` in the `queries` suite of `tallyfold-node`.

**Cost.** None.
