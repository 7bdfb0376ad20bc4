# txn/portal-sees-later-writes

**Showed.** A named portal counted a row that its transaction had inserted between the Bind and the first Execute. In PostgreSQL it has the snapshot of the Bind.

**Cause.** Its query began only when it was described or executed.

**Fix.** The query of a named portal begins at the Bind. That of the unnamed one still waits for its Describe or Execute, which drivers send at once.

**Test.** `postgres::transactions::a_portal_has_the_rows_of_when_it_was_bound_and_a_name_of_its_own` in `end_to_end`.

**Cost.** Such a portal has its query's place, and its `statement_timeout` runs, from the Bind.
