# sql/window-keyed-by-a-subquery

**Showed.** Two window functions over groups, with the same subquery in their `ORDER BY`, failed with "the query met a bug".

**Cause.** Each call has its own copy of the subquery, so the calls of one step had different keys, which DataFusion does not allow.

**Fix.** Calls share a step at the gateway only if their keys are the same.

**Test.** `script::gateway` in the `queries` suite of `tallyfold-node`.

**Cost.** None.
