# commits/read-only-outlasts-its-savepoint

**Found by.** An independent check.

**Showed.** A transaction stayed `READ ONLY` after the release of the savepoint under which that was set.

**Cause.** `RELEASE` kept all settings.

**Fix.** It restores the transaction's modes, as in PostgreSQL.

**Test.** `postgres::stored_values::a_check_holds_for_proposed_rows_and_not_for_earlier_ones` in `end_to_end`.

**Cost.** None.
