# sql/exists-drops-another-limit

**Showed.** Over groups, `EXISTS (SELECT 1 FROM (… WHERE r.meter = m.meter) own JOIN (… ORDER BY sum(kwh) DESC LIMIT 1 OFFSET 1) s ON …)`
ignores the `OFFSET`, and keeps 2 meters instead of 1. Over `VALUES` or a series, the `LIMIT` is ignored too.

**Cause.** Once DataFusion has met a condition on the outer row, it drops every later `LIMIT`, also on another side of a join or in a nested
subquery. It likewise took an aggregate there for one of the matching rows, and so kept rows that a lateral join drops.

**Fix.** Each such step that does not read the outer row is fenced off as a subquery of its own while those rules run.

**Test.** `script::subqueries` in the `queries` suite of `tallyfold-node`.

**Cost.** None.
