# backups/unreadable-file-ends-all-backups

**Found by** an independent check of backups.

**Showed.** One file of a backup gave `EIO`, and every later backup failed.

**Cause.** A part was written anew only after a wrong checksum, and any other failure to read ended the backup.

**Fix.** A file that cannot be read counts as damaged.

**Test.** `a_file_that_cannot_be_read_is_written_again` in `end_to_end`.

**Cost.** None.
