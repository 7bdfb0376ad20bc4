# tools/restore-forgets-floor

**Showed.** After a restore, a replay of an expired batch was saved as new, with a row that had been deleted.

**Cause.** The manifest had the table's floor, and the restore declared only its retention.

**Fix.** The restore gives a table its floor before any batch, by a new step of the ledger. Afterwards it raises the floor past the batches that have
expired since the backup, and were left out.

**Test.** `backup::mishaps::a_batch_that_had_expired_is_refused_after_a_restore_too` and `a_batch_that_has_expired_since_the_backup_stays_out`, end to end.

**Cost.** A new last variant of `Step`.
