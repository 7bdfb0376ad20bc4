# promises/subquery-over-a-lateral-view-is-refused

**Found by** an independent check of the promises. Its lines of code are those of release 0.6.

broken promise · unusual use · P21

**Showed.** `SELECT (SELECT max(x) FROM v)` gets a 400 "Correlated scalar subquery must be aggregated" if `v` has a `LATERAL`, in 2 runs of 2. It refers to no outer row. Two checks left it.

**Cause.** Unknown. The view's own lateral references seem to count as the subquery's.

**Fix.** It is open. This has been proposed: Take as outer references only those that nothing within the subquery binds.

**Test.** The case, which is expected to fail.
