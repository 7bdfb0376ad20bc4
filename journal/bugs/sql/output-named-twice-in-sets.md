# sql/output-named-twice-in-sets

**Showed.** `SELECT k AS a, k AS b … GROUP BY ROLLUP (a, b)` showed `b` in the rows of the set that leaves it out.

**Cause.** PostgreSQL takes two output columns for two keys, even if they have one value. Here a key is known by its expression.

**Fix.** Beside grouping sets, a key that names an output column which repeats an earlier one is refused.

**Test.** `script::meaning` in the node's `queries` suite.

**Cost.** That form is refused.
