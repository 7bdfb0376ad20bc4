# known/subquery-does-not-guard

**Showed.** An independent check of the documents' limits got "division by zero" from `CASE WHEN k IN (SELECT …) THEN false ELSE 6 / k IN (SELECT …) END`.

**Cause.** The keys of lookups are worked out for all rows, under those conditions that have no subquery.

**Fix.** Once the subqueries have become lookups, their keys are guarded by the other conditions too. Doing that before would plan each subquery several times, and nest them where the gateway cannot.

**Test.** The case, and `subqueries.slt` in the node's `queries`.

**Cost.** None.
