# store/deleted-log-taken-for-damage

**Showed.** In an independent check, `a file is damaged, unreadable or gone` named a file of the log four times, on a worker whose disk was sound. Each time the log was rewritten for nothing.

**Cause.** Upkeep deletes such a file before it takes it off the list, and the scrubber looked in between.

**Fix.** Upkeep first marks the file as spent, and the scrubber does not miss a spent one. To take it off the list first would let an erasure end while the file is still there, and to hold the list's lock would make saves wait for the deletion.

**Test.** `a_log_file_that_is_gone_is_damage_unless_upkeep_is_deleting_it`, in `store/src/upkeep.rs`.

**Cost.** None.

**Attack.** An independent check read it, and did not break it. Only a sealed file without a live copy is marked, and one whose deletion fails stays listed and is deleted by a later try.
