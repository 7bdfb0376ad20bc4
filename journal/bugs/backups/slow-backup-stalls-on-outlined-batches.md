# backups/slow-backup-stalls-on-outlined-batches

**Showed.** In history 630107, with `detailed_batches = 500`, a backup of a healthy cluster failed with `the batches of so old a snapshot have not been fetched`.

**Cause.** Its snapshot's epochs were outlined while it ran, and it did not recall them as a query does.

**Fix.** It recalls them before each part.

**Test.** The case, and `a_backup_finishes_though_its_snapshot_is_outlined_meanwhile`.
