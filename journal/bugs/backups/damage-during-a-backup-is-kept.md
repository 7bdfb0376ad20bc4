# backups/damage-during-a-backup-is-kept

**Found by** an independent check of backups.

**Showed.** A file in a bucket was overwritten during a backup. That backup and all later ones kept it.

**Cause.** The manifest took its ETags from the final listing, and so vouched for bytes that nobody had written or read.

**Fix.** Workers report the ETag of each `PUT` and of each verified `GET`. A file whose ETag differs in the final listing is read, and if it is damaged the backup makes another pass. The ETags of earlier releases' manifests are not trusted.

**Test.** `test_a_file_that_is_damaged_during_a_backup_is_written_again` in `tests/backup/test_bucket_faults.py`.

**Cost.** The first backup after the upgrade reads every file once. Until version 11 is active, workers report no ETags, so backups read all that they keep. After that, a backup to a bucket needs this release's command.
