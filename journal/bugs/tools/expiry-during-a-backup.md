# tools/expiry-during-a-backup

**Showed.** A batch expired between a backup's outline and its part. After the restore and a longer retention, its replay was saved as new, with a row that had been deleted.

**Cause.** The part left the batch out, and the manifest had the floor of the outline, which was still below it. So the restored table had neither its identity nor a floor above it.

**Fix.** With each part the gateway gives the table's floor as it is after the listing, unless the retention has been changed since the snapshot. The manifest has the highest.

**Test.** `backup::mishaps::a_batch_that_expires_during_the_backup_stays_out`, end to end.

**Cost.** The reply of `POST /v1/backup/parts` has changed, so the command must be of the nodes' version. No stored format has.

**Attack.** An independent check read it. A raised floor bars only batches that have expired under the very retention which the restored table has, and it is given before the first batch. The test passed 30 times on a busy machine; a slow one only lets the batch expire sooner.
One gap was real. The outline lists a table's shards a moment after it reads its floor, and if all of them expired in that moment, no part brought a higher one.
For a table without shards it now reads the floor again, as a part does: `given_up::a_batch_that_expires_during_an_outline_is_below_its_floor` in the node's `queries`.
A second check, on real processes, backed up eight tables 24 times while their batches expired and their retentions changed, and replayed 340 partly deleted batches into the restores under a longer retention. No deleted row came back.
It did find that [a purge ends an outline](backup-meets-a-purge.md), which is older than this fix.
