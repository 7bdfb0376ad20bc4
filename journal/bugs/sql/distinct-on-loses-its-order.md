# sql/distinct-on-loses-its-order

**Showed.** `SELECT DISTINCT ON (g) (SELECT count(*) FROM u WHERE d = g), g FROM … ORDER BY g` gave first the rows that had a match in `u`.

**Cause.** At the gateway, the outputs of a `DISTINCT ON` were computed after its sort. A subquery among them became a join, which keeps no order.

**Fix.** Outputs with a subquery are computed before the sort.

**Test.** The line with `DISTINCT ON (g)` in `dialect/cases.txt`, of `dialect` in `queries`.

**Cost.** None.

**Attack.** An independent check tried `DISTINCT ON` with plain and correlated subqueries, and with computed keys. It got no wrong answer.
