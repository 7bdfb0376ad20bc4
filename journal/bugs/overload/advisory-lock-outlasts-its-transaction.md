# overload/advisory-lock-outlasts-its-transaction

**Found by.** An independent check of overload.

**Showed.** After `ROLLBACK` or `COMMIT` had answered, `pg_try_advisory_xact_lock` of its key was often false, and after an error always. commits/advisory-lock-lingers-after-commit shows the same.

**Cause.** The release was only spawned, and a failed transaction kept its locks until `ROLLBACK`.

**Fix.** A session waits for the ledger to confirm each release before it answers. An error lets go of all that was taken since the last savepoint.

**Test.** `postgres::advisory_locks::a_lock_is_free_once_its_client_has_heard_of_the_end` in `end_to_end`.

**Cost.** The end of a transaction that holds such a lock takes one more round trip to the leader, or up to ten seconds in an outage.
