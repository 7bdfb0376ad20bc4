# txn/rebuild-loses-batches

**Showed.** A transaction renamed a table, copied it and dropped it. A batch that was confirmed after the copy was in neither table.

**Cause.** Under `READ COMMITTED` nothing held a commit to what the transaction had read.

**Fix.** At every level, a table that was read and is truncated, renamed or dropped must be unchanged since its first read. One that is purged, or dropped while its name goes to another table, must be unchanged since the transaction first altered or dropped it, even if it was not read.

**Test.** `postgres::rivals::a_table_that_was_copied_is_taken_away_only_if_it_has_gained_nothing`, in `end_to_end`. `a_transaction_sees_its_own_changes_and_others_see_them_at_its_commit` demanded that such a commit succeed; it now demands 40001, and that a second try succeeds.

**Cost.** Such a rebuild gets 40001 until its producers pause.
