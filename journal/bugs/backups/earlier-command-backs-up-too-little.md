# upgrades/earlier-command-backs-up-too-little

**Showed.** An [independent check](../../checks/third-check-of-the-last-mends.md) saw that the `backup` of `02dc40cf` works on a finalized cluster. If a retention had grown, a restore of that backup counted the replay of an expired batch (P33, P54).

**Cause.** The command writes the manifest, and leaves out the fields that it does not know: floors, bars on retractions, and which columns are no `REAL`. It also calls the result format 4, so its own release takes keyed batches that have been blanked.

**Fix.** This release's commands send a header. A gateway writes no part for a request without it if the backup needs format 5. Other backups go on, so that a forgotten scheduled command does not leave the cluster without any. The request for the inventory is not refused, since `restore` makes it too. A cluster without any batch needs no part, and so escapes this.

**Test.** The case, and `a_command_of_the_release_before_gets_no_part_of_a_backup_that_needs_this_one` in `end_to_end`.

**Cost.** After `finalize`, each part for the earlier command takes an inventory.
