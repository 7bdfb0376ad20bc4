# query/rank-by-estimate-called-exact

**Showed.** `row_number() OVER ()` and `array_agg` over rows that an estimate had ordered were called exact.

**Cause.** Only `LIMIT` heeded such an order.

**Fix.** A window function, a list or a `DISTINCT ON` that has no order of its own, and takes its rows in that one, is derived.

**Test.** `script::ordered_by_estimate` in the node's `queries` suite.

**Cost.** None.
