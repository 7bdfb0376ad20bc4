# sql/output-taken-for-a-shared-column

**Showed.** After `t LEFT JOIN u USING (a)`, `SELECT u.a … GROUP BY u.a HAVING count(a) = 2` gave no row. So did `SELECT -a AS a … GROUP BY a HAVING a > 2`. `GROUP BY a, u.a` merged groups, and
`ORDER BY a + 0` and `DISTINCT ON (a + 0)` went by `u.a`. Within a subquery, `SELECT u.* … ORDER BY a` went by `t.a`. And `WHERE a > 1` was refused as ambiguous.

**Cause.** DataFusion keeps both sides' columns, and settles a bare name that both have by the outputs. [That name got its table](shared-column-taken-for-outer.md) only where an outer row was in sight, and there even if a `u.*` had made it an output's.

**Fix.** It gets its table in every query. A bare key that a `u.*` has among its columns means that one. A `generate_series` without an alias has its own name as one, so that it has a table to give.

**Test.** The lines with `LEFT JOIN (VALUES (2)) u` in `dialect/cases.txt`, of `dialect` in `queries`.

**Cost.** None. An older view of these forms now gives PostgreSQL's rows.

**Attack.** An independent check tried chains of `USING`, `NATURAL`, grouping sets, windows, catalog queries and 700 generated mixes of outputs and keys. It found no wrong rows, and one new refusal: `SELECT u.a … FROM t JOIN u USING (a) GROUP BY a`, which older views may have, and which PostgreSQL takes if `u.a` is the wider. After an inner join, and without grouping sets, `u.a` now becomes a key too (the line with `2::bigint`). After a `LEFT JOIN` it stays refused, as in PostgreSQL, and so does `GROUP BY ROLLUP (a)`, also in an older view.

A second independent check put some 1,000 such groupings to PostgreSQL, over chains of inner, outer and nested joins, and none had other rows. `GROUP BY a, ()` counts as grouping sets, so `u.a` is refused there too; `GROUP BY a, u.a` mends it.
