# known/dropped-column-stays-in-backups

**Showed.** An independent reading of the promises found that a dropped column's values stay on the disks, and reach later backups. No query or fetch shows them, and sql.md says so.

**Cause.** A drop changes only the catalog. A batch's digest covers all its columns, and a restore checks it.

**Fix.** A backup writes NULL for each column that its snapshot has dropped. A batch that had values there is recorded like one that has lost rows to a `DELETE`, with its first digest, so its replay is still a duplicate after a restore. The next backup to a destination replaces the older files.

**Cost.** Each backup reads all the batches of a table that has dropped a column, to see which files can stay.

**What stays.** The values are on the workers' disks until their rows go, as in PostgreSQL. P40 says that `ALTER TABLE` changes no saved row, P32 is about removed rows, and a look back before a change of type reads the former column. To overwrite a column before dropping it erases its values.

**Test.** The case, and `a_backup_lacks_a_dropped_column_and_its_batch_is_a_duplicate_all_the_same` in `end_to_end`.
