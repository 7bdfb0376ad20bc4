# backups/rewritten-rows-lose-their-last-copy

**Showed.** Rows were backed up, rewritten by `ALTER TABLE` into another partition, and lost there. The next backup deleted their last copy. An independent check of the fixes found it.

**Cause.** An earlier backup was kept only if its snapshot had the very batches that were lost.

**Fix.** It is kept after any give-up.

**Test.** The case, and `an_earlier_backup_is_kept_if_it_has_the_last_copy_of_a_given_up_batch`.
