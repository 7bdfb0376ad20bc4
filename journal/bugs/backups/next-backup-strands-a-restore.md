# backups/next-backup-strands-a-restore

**Found by** an independent check of backups.

**Showed.** A restore was killed after it had named one table, and the source was backed up again. The next run refused that name as taken, and its leftovers stayed.

**Cause.** A restore knew its work by the checksum of a manifest that the next backup had replaced.

**Fix.** It finishes from the manifest that it holds. If that hold has ended, it finds its earlier work by the series of backups, drops the unnamed tables and begins anew. It never drops a table that has its name, and says which are in the way. See [the design](../../restoring-beside-backups.md).

**Test.** `backup::holds` in `end_to_end`.

**Cost.** None.
