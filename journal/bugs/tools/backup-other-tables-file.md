# tools/backup-other-tables-file

**Showed.** A table that took another's name was backed up with the other's remaining rows.

**Cause.** The fingerprint had only the number of rows that were left of the batches.

**Fix.** It has a hash of those rows.

**Test.** `backup::mishaps::a_file_is_not_kept_for_another_table_with_other_remains_of_the_same_batch`, end to end.

**Cost.** See backup-after-rollback.
