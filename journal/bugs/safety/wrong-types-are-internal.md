# safety/wrong-types-are-internal

**Showed.** `SELECT count(*) FROM t WHERE substr(s, 1, 2.5) = 'ab'` gets a 500 `internal`, which the node logs as a bug. The same call as an
output column gets a 400. PostgreSQL says that there is no such function.

**Cause.** DataFusion reports some mismatches of signatures as bugs of its own.

**Fix.** Whatever it says while it matches the types of one node is `bad_sql`.

**Test.** `script::meaning` in the `queries` suite of `tallyfold-node`.

**Cost.** None.
