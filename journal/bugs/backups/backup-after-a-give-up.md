# backups/backup-after-a-give-up

**Showed.** Batches were backed up, lost and given up. The next backup exited with 0 and deleted their last copy. An independent check of operations found it.

**Cause.** A backup asked only whether the ledger had forgotten anything since the last one.

**Fix.** The inventory says when batches were last given up, also of a dropped table. An earlier backup is copied to `kept/` before it is replaced, by hard links or within the bucket, and so is one from before a `readmit`. Batches that had been removed do not count.
A first version refused the new backup, which would have ended scheduled backups just after a disaster. The case therefore restores from the place that the backup names.
A manifest without a timeline is also kept if the ledger has accepted more losses than it names, since all its tables may be forgotten.

**Test.** The case, and `an_earlier_backup_is_kept_if_it_has_the_last_copy_of_a_given_up_batch`.
