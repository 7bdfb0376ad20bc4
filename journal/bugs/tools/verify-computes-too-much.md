# tools/verify-computes-too-much

**Showed.** `SELECT count(*) FROM (SELECT 6 / k FROM t) s` is answered although some `k` is 0. `verify` failed with a division by zero, and exited with 1.

**Cause.** The recomputation runs a query as it is written, also for columns that nothing reads and rows that an outer filter drops.

**Fix.** If that fails, it is run again with filters pushed down and unread columns left out.

**Test.** `a_value_that_the_query_does_not_need_may_be_one_that_fails`, in the tests of `verify`.

**Cost.** For such a query the check shares two more of DataFusion's rules with the engine.

**Attack.** An independent check read it: the second run is made only after an error, and its rows are judged like any others.
