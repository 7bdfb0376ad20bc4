# txn/cursor-outlives-rollback

**Showed.** After `ROLLBACK TO`, a cursor gave rows that had been taken back.

**Cause.** Savepoints did not know of cursors.

**Fix.** A rollback to a savepoint closes the cursors that were declared after it, as in PostgreSQL.

**Test.** `postgres::transactions::a_cursor_ends_with_the_savepoint_before_it` in `end_to_end`.

**Cost.** None.
