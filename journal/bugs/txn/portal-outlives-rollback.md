# txn/portal-outlives-rollback

**Showed.** After `ROLLBACK TO`, `ROLLBACK AND CHAIN` or `ROLLBACK; BEGIN`, a suspended portal gave rows that had been taken back, and an `INSERT` that was bound before could still be executed. A portal and a cursor could share a name, and the portal's rows were then described by the cursor's columns.

**Cause.** The connection kept the portals, and dropped them only when it saw no transaction. [Savepoints knew only of cursors](cursor-outlives-rollback.md).

**Fix.** The transaction keeps its portals, as it does its cursors. A rollback to a savepoint ends the later ones, and `CLOSE ALL` ends all. A name that the other kind has is refused.

**Test.** `postgres::transactions::a_portal_ends_with_the_savepoint_or_transaction_that_it_was_bound_in` and `a_portal_has_the_rows_of_when_it_was_bound_and_a_name_of_its_own` in `end_to_end`.

**Cost.** None.

**Attack.** An independent check held it against PostgreSQL 15: a portal read across released and rolled-back savepoints, a `COMMIT` and a `ROLLBACK` in named portals, and 40 of asyncpg's cursors in one transaction. None differed.
