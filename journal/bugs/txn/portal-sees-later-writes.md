# txn/portal-sees-later-writes

**Showed.** A named portal counted a row that its transaction had inserted between the Bind and the first Execute. In PostgreSQL it has the snapshot of the Bind.

**Cause.** Its query began only when it was described or executed.

**Fix.** The query of a portal begins at the Bind.

**Test.** `postgres::transactions::a_portal_has_the_rows_of_when_it_was_bound_and_a_name_of_its_own` in `end_to_end`.

**Cost.** Such a portal has its query's place, and its `statement_timeout` runs, from the Bind. An error in planning it comes in place of BindComplete, which PostgreSQL does not send then either.

**Attack.** The first fix left out the unnamed portal, and an independent check had it count 0 rows of 3 after a `DELETE` through a named one. That is mended: `the_unnamed_portal_has_the_rows_of_when_it_was_bound`. No Bind wrote anything, since a write within `WITH` or `EXPLAIN` is refused. Fifteen bound portals of 300,000 rows held up no other query.
