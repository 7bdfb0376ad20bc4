# txn/portal-sees-later-writes

**Showed.** A named portal counted a row that its transaction had inserted between the Bind and the first Execute. In PostgreSQL it has the snapshot of the Bind.

**Cause.** Its query began only when it was described or executed.

**Fix.** The query of a portal begins at the Bind.

**Test.** `postgres::transactions::a_portal_has_the_rows_of_when_it_was_bound_and_a_name_of_its_own` in `end_to_end`.

**Cost.** Such a portal has its query's place, and its `statement_timeout` runs, from the Bind. An error in planning it comes in place of BindComplete, which PostgreSQL does not send then either.

**Attack.** The first fix left out the unnamed portal, and an independent check had it count 0 rows of 3 after a `DELETE` through a named one. That is mended: `the_unnamed_portal_has_the_rows_of_when_it_was_bound`. No Bind wrote anything, since a write within `WITH` or `EXPLAIN` is refused. Fifteen bound portals of 300,000 rows held up no other query.

Another check held some 50 exchanges on the wire against PostgreSQL 15: errors, timeouts and cancels at the Bind, a Bind without an Execute, `COPY`, savepoints and a session's own writes, and also psycopg's pipelines and asyncpg. None gave other rows, and each error rolled back the writes before it. Two differences remain, and neither gives a wrong row. An aggregate is computed at the Bind, so its error or its timeout comes there, even if it is never executed. And the unnamed portal outlives a simple query, with the rows of its Bind.

**A changed test.** `a_table_outlives_a_drop_that_is_not_committed` now expects `1 2 C 1 42703 Z`, without the second BindComplete. That check found it as strict: it still demands every message, and then the table's rows. PostgreSQL 15 sends `1 2 C 42703 Z`, since it fails at the Parse, so the new line is the nearer one. The test had thereby lost its failure at an Execute, and has been given another.
