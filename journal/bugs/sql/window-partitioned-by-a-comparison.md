# sql/window-partitioned-by-a-comparison

**Showed.** Over groups, `count(*) OVER (PARTITION BY sum(kwh) * 2 > 1)` gives the internal error "All partition by columns should have an
ordering". So does any key that compares a computed value, also inside a `CASE`.

**Cause.** DataFusion cannot tell that rows are sorted by a comparison with one of our functions.

**Fix.** A projection below each window at the gateway computes its keys.

**Test.** `script::gateway` in the `queries` suite of `tallyfold-node`.

**Cost.** None.
