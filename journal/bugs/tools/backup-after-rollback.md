# tools/backup-after-rollback

**Showed.** After a cluster was put back to an older image, its next backup kept a file of the other history, and lacked confirmed rows.

**Cause.** The command kept a file without asking if ids and snapshot numbers matched, and a cluster that goes back uses those again.

**Fix.** That shortcut is gone. A worker judges every kept file by a fingerprint of its batches' digests and of the rows that a `DELETE` has left, and
by its columns. A destination that holds a later snapshot than the cluster has is refused.

**Test.** `backup::mishaps::a_cluster_that_went_back_keeps_no_file_of_its_other_history`, end to end.

**Cost.** Every backup needs a replica of each partition, and reads the batches that are older than the last `DELETE`. The first backup after the
upgrade writes all files again.
