# tools/backup-calls-a-correction-a-loss

**Showed.** A backup that a [correction](../store/outvoted-value-stays-cached.md) had overtaken said that "a loss" had changed the table, though nothing was lost. An independent check found that by reading.

**Cause.** A correction is kept in its table's list of losses.

**Fix.** The message names a loss only if there has been a real one since the snapshot, and otherwise the correction of a replica. The backup goes on with a newer snapshot, as before.

**Test.** `given_up::a_backup_tells_a_correction_from_a_loss`, in the node's `queries`.

**Attack.** An independent check read the change and the command's handling of the error, which goes by its code. The same backups are ended as before, and it found nothing.

**Cost.** None.
