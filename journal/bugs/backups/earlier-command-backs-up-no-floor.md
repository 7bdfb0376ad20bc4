# upgrades/earlier-command-backs-up-no-floor

**Showed.** An independent check of the fixes to restores found it. The `backup` of `02dc40cf` is not refused on a finalized cluster in which no table has a batch. It leaves out a floor, so after a restore an expired batch's replay counts (P33, P54).

**Cause.** The [refusal](earlier-command-backs-up-too-little.md) is that of a part, and such a backup needs none.

**Fix.** The inventory always names a shard, if only an empty one. So that command asks for a part, and is refused. To refuse the inventory itself would also have stopped the earlier `restore`.

**Test.** The case, and `a_command_of_the_release_before_gets_no_part_of_a_backup_that_needs_this_one` in `end_to_end`.
