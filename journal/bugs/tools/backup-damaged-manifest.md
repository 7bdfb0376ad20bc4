# tools/backup-damaged-manifest

**Showed.** After a bit had flipped in `manifest.json`, every backup to that place failed with a parser's error, although the documents said that backing up again mends a damaged backup.

**Cause.** A backup must read the manifest to know that it replaces neither another cluster's backup nor a later snapshot. The refusal is right, since the sound parts beside it may be the last copy of their rows. The advice was wrong.
The ledger's manifests are not concerned: with those flipped, cut short, gone or exchanged on one or two of three holders, and flipped on all three, 13 of 13 backups succeeded.

**Fix.** The error and the documents say to name another place, or to move that one away. A backup with a damaged manifest still cannot be restored by `tallyfold restore`, as with a damaged part.

**Test.** `backup::mishaps::a_backup_whose_manifest_is_damaged_is_left_alone_and_the_way_out_is_named`, end to end.

**Cost.** None.
