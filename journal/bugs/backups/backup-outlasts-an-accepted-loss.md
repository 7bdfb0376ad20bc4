# backups/backup-outlasts-an-accepted-loss

**Showed.** An [independent check of operations](../../checks/third-check-of-operations.md) read it in the code. A backup was paused while the ledger was put back and its loss accepted. It then ended well, with 43 batches of a producer and an offset of 100. After a restore, that producer would have skipped 57 batches (P53, P54).

**Cause.** The snapshot's number had been given out again. The manifest was of the forgotten history, and the parts of the new one. Only the earlier backup's timeline was compared with the cluster's.

**Fix.** A backup also compares its own at its end, and goes on with the present snapshot if the cluster lacks it.

**Test.** The case, and `a_backup_begins_anew_if_the_cluster_forgets_its_snapshot` in `end_to_end`.
