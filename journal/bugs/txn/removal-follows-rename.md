# txn/removal-follows-rename

**Showed.** `DROP TABLE staging PURGE` in an open transaction destroyed the table after another session had renamed it to `published`.

**Cause.** Steps checked only that the id still existed.

**Fix.** Since `Upgrade`, a step that drops, truncates, deletes from or inserts into a table fails with 40001 if the table no longer has the name that the statement used. `DROP VIEW` names a plain view by its id, so it cannot hit a later one either.

**Test.** `removals::a_write_does_not_follow_a_rename`, in the suite `queries` of `node`.

**Cost.** A rename fails the open transactions that have written to the table.
