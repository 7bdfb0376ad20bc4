# sql/unnamed-subquery-hides-a-table

**Showed.** `SELECT a FROM t WHERE EXISTS (SELECT 1 FROM (SELECT a FROM t) WHERE t.a = 3)` gave every row, and only one once the inner subquery had a name. As a view, it changed its answer with each rename of `a`.

**Cause.** DataFusion lets a subquery without a name show the names of its tables, so `t.a` was not that of the outer row. [Merging subqueries](renames-wear-out-a-view.md) changed which names it showed.

**Fix.** Where an outer row is in sight, such a subquery is given a name when it is planned. Only subqueries with a name are merged.

**Test.** The two `a_subquery_without_a_name_…` in `renames`, in the suite of `sql`.

**Cost.** Within an expression or a `LATERAL`, a query or a view that reaches into such a subquery by a table's name is now refused, as in PostgreSQL.

**Attack.** An independent check compared generated statements with PostgreSQL. In an outermost query, the `t.*` of `FROM (SELECT a FROM t), (SELECT 1 b) t` still had `a` in it. Such a subquery now has a name beside a `t.*` too: see `names` in the suite of `sql`. The same search found [other hidden names](nearer-name-hides-a-column.md).
