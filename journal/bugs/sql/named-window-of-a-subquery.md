# sql/named-window-of-a-subquery

**Showed.** A scalar subquery has `WINDOW w AS ()`, and the query around it `WINDOW w AS (PARTITION BY meter)`. The subquery's `count(*)
OVER w` uses the outer definition, and gives 1 instead of 3.

**Cause.** DataFusion puts a query's named windows into its subqueries too.

**Fix.** Every named window is written out, innermost query first. `OVER w` now works in `ORDER BY` too.

**Test.** `script::meaning` in the `queries` suite of `tallyfold-node`.

**Cost.** None.
