# sql/output-taken-for-an-unnamed-input

**Showed.** Over a subquery without an alias, `SELECT -a AS a … GROUP BY a HAVING a > 3` tested the output, and `SELECT -a AS a, a AS b … ORDER BY 1` was sorted by `b`. `SELECT upper(s) AS s, unnest(l)` gave `s` unchanged.
With an alias each was right or refused. PostgreSQL 15 demands one, so no comparison with it had met them.

**Cause.** The columns of such a subquery have no table, and neither have outputs, so DataFusion takes those of one name for each other.

**Fix.** Every such subquery is given a name, and no longer [only some](unnamed-subquery-hides-a-table.md). One that stands alone and reads one table gets that table's name, which older views may use.

**Test.** `names::an_output_is_not_taken_for_the_column_of_a_subquery_without_a_name` in the suite of `sql`.

**Cost.** A query or an older view that reaches into any other by a table's name, as `SELECT t.a FROM (SELECT a FROM t), u` does, is refused. The alias `t` mends it.

**Attack.** An independent check put some 1,800 statements to PostgreSQL and to the versions before and after these fixes, with views, materialized views and `EXPLAIN`. No work moved from the workers to the gateway. But where the subquery's `*` gave two columns one name, the second was now headed `a:1`. It has its own heading again (`names::a_subquery_without_a_name_keeps_the_headings_that_repeat`). Under a written alias it stays `a:1`, since an older view may have a column of that name.

A second independent check tried some 200 statements with repeated names, under unions, joins, `DISTINCT` and `EXISTS`, and found no wrong rows. A query of a `WITH` heads its second column `a:1`, like a subquery with an alias.
