# tools/backup-outrun-by-purges

**Showed.** If in each of ten snapshots some table was dropped with `PURGE` before its parts were written, the backup failed. It said so, and the earlier backup stayed.

**Cause.** A purge deleted a table's rows and records at once. The hold that a backup takes once it has been overtaken covered only erasure and expiry.

**Fix.** A gateway that knows of a hold has the purged table hidden instead, with its views' states. Nothing can bring it back, and the leader deletes it when the hold ends.
Leaving a purged table out of the backup would be wrong: a job may have been copying its rows to another, of which the snapshot has only a part.

**Cost.** Under a hold, a purge frees its disk only when the backup ends, or five seconds after it is killed. So does the end of a grace period.

**Test.** The case, and `given_up::a_purge_waits_for_a_backup_out_of_sight` in the node's `queries`.
