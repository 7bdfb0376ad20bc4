# backups/backup-during-a-restore-deletes-its-files

**Found by** an independent check of backups.

**Showed.** A purged table was being restored. The scheduled backup saved the empty `restoring_…` table, and deleted the only file of the real one.

**Cause.** A backup knew nothing of restores.

**Fix.** A restore marks the cluster before it reads a file, and a backup of that cluster to that destination is refused until it has ended. It also holds its manifest in the destination, whose files no backup deletes, whichever cluster is being filled. See [the design](../../restoring-beside-backups.md).

**Test.** `backup::holds` in `end_to_end`.

**Cost.** An abandoned restore stops the backups of its cluster to its source until the statements in the refusal are run. Its hold keeps old files, erased rows included, for up to a day.
