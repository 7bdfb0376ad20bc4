# sql/subscript-of-array-agg

**Showed.** `(array_agg(DISTINCT n ORDER BY n DESC))[2::bigint]` ignores `DISTINCT`, and gives 2 instead of 1. A subscript of −1 gives the
last item instead of NULL. With a plain `[1]`, the common idiom is refused with a message about `nth_value`.

**Cause.** DataFusion turned this form into its aggregate `nth_value`.

**Fix.** Every subscript is planned as `array_element`.

**Test.** `script::meaning` in the `queries` suite of `tallyfold-node`.

**Cost.** None.
