# users/gapfill-refills-what-having-drops

**Found by** an independent check of users' tasks.

**Showed.** `HAVING sum(kwh) IS NULL` gave every hour as empty, and `HAVING sum(kwh) > 5` showed hours with readings as gaps.

**Cause.** `HAVING` stood below the filling, which took each dropped group for a gap.

**Fix.** Gaps are [filled in the typed plan](../../filling-gaps.md), between the aggregate and `HAVING`. So workers no longer drop such a query's groups early.

**Test.** The case, and `answers::gaps`. `users/gaps-are-filled` demanded rows that broke their own `HAVING`. It now demands the same months without one, and the right ones under three.
