# sql/aggregate-in-an-unused-window

**Showed.** `SELECT 1 FROM t WINDOW w AS (ORDER BY count(*))` gave a row for each of the table's, where PostgreSQL gives one.

**Cause.** A named window is copied to where it is used, so an unused one vanished with its aggregate.

**Fix.** It is refused if the query has no other aggregate and no `GROUP BY`.

**Test.** `script::meaning` in the node's `queries` suite.

**Cost.** That form is refused.
