# backups/backup-after-a-give-up

**Showed.** A batch was backed up, lost and given up. The next backup exited with 0 and deleted its last copy. An independent check of operations saw it first.

**Cause.** A backup asked only whether the ledger had forgotten anything since the last one.

**Fix.** The inventory says which snapshots held given-up batches, also of a dropped table, and a backup of such a snapshot is not replaced. Losses that have expired, or had been removed, do not count. To keep the old files beside the new would have kept erased rows for good, unasked. A manifest without a timeline is now also kept if the ledger has accepted more losses than it names, since all its tables may be forgotten.

**Test.** The case, and `a_backup_is_not_replaced_while_it_has_the_last_copy_of_a_given_up_batch`.
