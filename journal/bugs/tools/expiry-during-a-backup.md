# tools/expiry-during-a-backup

**Showed.** A batch expired between a backup's outline and its part. After the restore and a longer retention, its replay was saved as new, with a row that had been deleted.

**Cause.** The part left the batch out, and the manifest had the floor of the outline, which was still below it. So the restored table had neither its identity nor a floor above it.

**Fix.** With each part the gateway gives the table's floor as it is after the listing, unless the retention has been changed since the snapshot. The manifest has the highest.
The outline reads its list of shards a moment after its floor. If every shard of a table expires whole in that moment, no part is asked for and the floor stays. That was read from the code, and not reproduced.

**Test.** `backup::mishaps::a_batch_that_expires_during_the_backup_stays_out`, end to end.

**Cost.** The reply of `POST /v1/backup/parts` has changed, so the command must be of the nodes' version. No stored format has.
