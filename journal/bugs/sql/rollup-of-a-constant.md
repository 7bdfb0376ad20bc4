# sql/rollup-of-a-constant

**Showed.** `SELECT coalesce(1, k) + 1 … GROUP BY ROLLUP (coalesce(1, k))` gave NULL in the total's row, where PostgreSQL 15 gives 2. And `ROLLUP (coalesce(k), k)` showed `k` in the rows of the set that leaves it out.

**Cause.** PostgreSQL simplifies a key before it looks for it above the groups, and so contradicts itself: it shows that key as NULL, and takes it for 1 in `HAVING`, `DISTINCT` or a computation. The second was our own mistake. Keys were told apart after typing, which had made those two alike.

**Fix.** A key of grouping sets is refused if it names a column but comes to a constant, unless every set has it. So are two keys that are written differently and come to the same.

**Test.** `script::meaning` in the node's `queries` suite.

**Cost.** Those forms are refused, also where the key is only shown. A plain constant is still taken as a key.
