# query/picked-by-estimate-called-exact

**Showed.** An answer whose rows `HAVING approx_count_distinct(…)` had picked said that it was exact.

**Cause.** Only columns had promises.

**Fix.** An answer has *caveats*: `picked_by_estimate` and `ordered_by_estimate`. They are a field and a header over HTTP, and part of the notice and of `tallyfold_bounds()` on the PostgreSQL port. The shell shows them.

**Test.** `caveats::rows_that_an_estimate_picks_or_orders_say_so` in the node's `queries` suite.

**Cost.** A new field of answers, present only if there is a caveat.
