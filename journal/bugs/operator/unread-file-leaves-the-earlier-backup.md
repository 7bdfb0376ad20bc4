# operator/unread-file-leaves-the-earlier-backup

**Found by** an independent check of the operator's tools.

**Showed.** A bucket refused reads and copies for one second. The backup that ran then exited with 0, and deleted the only file with the rows of the backup before it.

**Cause.** A file whose copy and read both failed was taken for a damaged one, whatever the error, and was then deleted.

**Fix.** A failed copy now stops the backup before it replaces the manifest, and the message names `--keep-days 0` as the way past a lasting fault. In a folder a copy is a hard link, which reads nothing, so a bad sector there still stops no backup. The cost is that a bucket's unreadable object stops backups until the operator decides.

**Test.** The case, and `backups/unreadable-file-ends-all-backups` for the other side.
