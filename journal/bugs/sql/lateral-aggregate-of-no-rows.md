# sql/lateral-aggregate-of-no-rows

**Showed.** `FROM meters m, LATERAL (SELECT 'total' AS kind, sum(kwh) FROM readings r WHERE r.meter = m.meter) l` gives NULL as the `kind`
of a meter without readings.

**Cause.** The subquery becomes a left join, and DataFusion restores only the columns that read an aggregate.

**Fix.** Every other column of such a subquery is made to read one, in a `CASE` whose branches are the same.

**Test.** `script::subqueries` in the `queries` suite of `tallyfold-node`.

**Cost.** None.
