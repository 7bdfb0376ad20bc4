# backups/replay-beside-a-rename-conflicts

**Found by** an independent check of backups.

**Showed.** After a restore, the replay of a batch that shared its snapshot with a `RENAME` got a 409.

**Cause.** Such a batch was read by the earlier names, but was restored after the change, so those names were no longer tried.

**Fix.** The snapshot of a change gets files of its own, whose batches are restored before the change. Columns that the change adds are added beforehand under names that no batch uses, since the transaction's own rows may fill them, and a keyed table must keep its order.

**Test.** `batches_of_the_snapshot_of_a_change_get_its_columns_and_keep_the_earlier_names` in the backup crate.

**Cost.** A file of an earlier backup that begins at such a snapshot and goes on does not say which batches were of it. It restores as before, and the next backup writes it anew.
