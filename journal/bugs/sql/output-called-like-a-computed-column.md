# sql/output-called-like-a-computed-column

**Showed.** `SELECT -sum(a) "sum(t.a)", sum(a) … ORDER BY 1` was sorted by its second column. Beside a `*` or a `DISTINCT ON`, `ORDER BY sum(a)` went by the first. So did `ORDER BY a > b` by an output `"t.a > t.b"`.
Beside an `unnest`, that output lost its sign. And `… AS "meter(id)" … GROUP BY "meter(id)" ORDER BY count(*)` was refused without need.

**Cause.** DataFusion calls the column of an aggregate, a window function or a key of groups by its text, and finds it again by that name. [Outputs that looked like calls](nearer-name-hides-a-column.md) were renamed, but only in some queries, and also where their names were in use.

**Fix.** `syntax/lookalikes.rs` holds the plan against the outputs' names, and refuses it if one is the very text of another value. A name that `GROUP BY`, `HAVING` or a computed key uses is no longer changed.

**Test.** The lines with `"sum(t.a)"`, and those around them, in `dialect/cases.txt`, of `dialect` in `queries`.

**Cost.** A few such queries are refused that came out right, as when the two values sort alike. Another alias mends them.

**Attack.** An independent check tried names such as `"Total kWh"`, `"count(*)"`, `"sum(t.a)"` and `"t.a"` in some 300 statements, and got no wrong rows. A plain `ORDER BY t.a` counted as a computed key and brought needless refusals; it no longer does (the line with `s."sum(t.a)"`).

A second independent check sorted some 80 such statements by a column with its table, and each gave PostgreSQL's rows or was refused.
