# tools/backup-omits-expiring-batch

**Showed.** A table's batches kept expiring during a slow backup. Its snapshot had 89 rows, and its files 87.

**Cause.** A part listed only the batches that still counted at its turn. [An earlier fix](expiry-during-a-backup.md) kept the others out of a restore, by raising the manifest's watermark. But the files, which other programs read too, were of no single snapshot.

**Options.** To hold expiry during every backup would make retention late every night, though a step of it seldom falls into one. To begin again without a hold would never finish where a step is shorter than a backup.
To go on if only shards that are already written have expired would spare some second tries, but those keep every unchanged file anyway.

**Fix.** Expiry is treated as erasure is. Once a batch of the snapshot has expired, the gateway refuses further parts of its table, and the command goes on with a newer snapshot under a hold, which now stops expiry too.
The check comes after each listing, since a listing leaves out what has expired. The hold is only for finishing: if it lapses or comes late, the backup is overtaken again, and is never short. The watermark that came with each part is deleted.

**Cost.** During a backup's second try, and for five seconds after it, nothing expires. The reply of `POST /v1/backup/parts` has changed, so the command must be of the nodes' version. No stored format has.

**Test.** The case of this name, and `backup::expiry`, end to end. `a_batch_that_expires_during_the_backup_stays_out` had its relay replace every inventory by an old one, with which no backup can now finish. It does so until the first refusal, and checks what it did before.
