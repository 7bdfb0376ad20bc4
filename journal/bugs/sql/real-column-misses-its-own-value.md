# sql/real-column-misses-its-own-value

**Found by** an independent check of the clients.

**Showed.** A `REAL` column that was given 0.1 was not found by `= 0.1::real`, nor by a `float4` parameter.

**Cause.** The column is a double and keeps all that it is given, while a cast and a parameter are rounded.

**Fix.** It is open. A pass before typing was tried, which rounded a `REAL` column wherever it was compared with a `REAL` constant. It was undone, since [a check](../../checks/fifth-check-of-typing-and-the-store.md) found three faults in it.

- It was partial (`real-is-rounded-in-some-comparisons-only`). For a row with 0.1, `x = 0.1::real` was true, but false as a key of `ROLLUP` and for an outer column inside `EXISTS`. So were `CASE x WHEN 0.1::real`, `nullif(x, 0.1::real) IS NULL`, `0.1::real IN (x, …)`, `x IN (SELECT 0.1::real)`, a join with `VALUES (0.1::real)`, `(SELECT min(x) FROM t) = 0.1::real` and `x = x::real`. The pass knew only four kinds of node, and skipped subqueries, outer columns and grouping sets.
- It [missed the plain numbers in a list](real-in-a-list-misses-a-plain-number.md), which release 0.6 finds.
- It changed the meaning of stored views and checks, so that [a view's history lost rows](../upgrades/earlier-workers-fold-a-view-their-own-way.md).

A whole fix would round the values of a new `REAL` column when they are saved, which changes no stored text.

**Test.** The case, which is expected to fail.
