# sql/aggregate-of-the-outer-query

**Showed.** `SELECT count(*) FROM (SELECT (SELECT max(r.kwh)) FROM readings r) q` gives 5 instead of 1. Such an aggregate belongs to the
outer query. It is refused only if its value is read.

**Cause.** DataFusion gives the aggregate to the subquery, and the column was pruned before it could be refused.

**Fix.** Typing refuses an aggregate that reads only the columns of another query.

**Test.** `script::subqueries` in the `queries` suite of `tallyfold-node`.

**Cost.** None.
