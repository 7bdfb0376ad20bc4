# sql/distinct-on-repeats-a-key

**Showed.** `SELECT DISTINCT ON (meter) meter, meter AS again FROM readings GROUP BY meter ORDER BY 1, 2` panics in the sandbox ("the query
met a bug"). `DISTINCT ON (meter, meter)` gives an internal error. The node goes on.

**Cause.** DataFusion's rule for `DISTINCT ON` counts keys that its aggregate then merges.

**Fix.** The gateway plans it as `row_number() = 1`. Where the rule is still used, repeated keys are dropped first.

**Test.** `script::gateway` in the `queries` suite of `tallyfold-node`.

**Cost.** None.
