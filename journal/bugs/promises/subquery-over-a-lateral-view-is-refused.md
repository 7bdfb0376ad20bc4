# promises/subquery-over-a-lateral-view-is-refused

**Found by** an independent check of the promises. Its lines of code are those of release 0.6.

broken promise · unusual use · P21

**Showed.** `SELECT (SELECT max(x) FROM v)` gets a 400 "Correlated scalar subquery must be aggregated" if `v` has a `LATERAL`, in 2 runs of 2. It refers to no outer row. Two checks left it.

**Cause.** DataFusion lists every outer reference below a subquery as that subquery's, also those that a lateral join within it binds. The list stayed when the join was rewritten.

**Fix.** The list is cleared once the subquery's lateral joins [have been rewritten](../../../crates/sql/src/joins/laterals.rs). If one is left for DataFusion, that waits [until the gateway runs the plan](../../../crates/sql/src/decorrelation.rs). To clear it early there too was tried first, and broke 18 queries that had worked, since the list also keeps the join's columns from being pruned. No message changes.

Of 114 queries, with six forms of `LATERAL`, 110 now give PostgreSQL's answer. The others have `NOT IN` in a `HAVING` over such a join that is left, and are refused as before; `NOT EXISTS` serves.

**Test.** The case, and the end of `first_matches.slt`.
