# backups/resent-batch-is-refused-after-a-restore

**Showed.** A keyed batch was given up, sent again and trimmed by a `DELETE`. After a restore its replay got a 409. That came with the fix of known/lost-part-passes-for-a-duplicate. An independent check of the fixes found it.

**Cause.** The backup marked it as lost, though it was whole again.

**Fix.** The mark is taken back if all its parts count. [The restore now does that](trimmed-batch-beside-a-loss-is-refused.md), also for sealed ones.

**Test.** The case, and `a_batch_that_was_sent_again_and_trimmed_is_a_duplicate_after_a_restore`.
