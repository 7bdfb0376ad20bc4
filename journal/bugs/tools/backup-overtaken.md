# tools/backup-overtaken

**Showed.** A job that kept altering a table made a backup give up.

**Cause.** Any `ALTER TABLE` ended a snapshot's backup.

**Fix.** A part is written with the columns of the snapshot, which the history gives. Only a changed retention that has really removed batches of the
snapshot ends it, and now a loss too.

**Test.** `backup::mishaps::a_backup_outlasts_any_number_of_alterations`, end to end.

**Cost.** None.
