# operator/load-stops-at-a-given-up-batch-without-times

**Found by** an independent check of the late fixes.

broken promise; several faults; P56, D45

**Showed.** The case of load-stops-at-a-corrected-given-up-batch, in a table without a time column. Every later `load` stops at the given-up batch, now calls it "lines 2 to 5" although it had two lines, and never adds the file's new rows. docs/loading.md says that the rest is added unless new columns or an interrupted load have left its end unsure, and there was neither. In random histories, 8 of 9 such tables with a refused batch stayed stuck, and 1 of 22 with a time column. No deleted row came back. f9352a16 has it too.

**Cause.** `mark_end` marked a cut only if the table `has_times()`. So nothing said where the last batch before the give-up ended, and `has_its_first_end` was never true of it.

**Fix.** In such a table `load` marks an irregular end too, unless a later batch shows it. The mark comes after its batch. One that came before could be left by a refused run on a shorter copy of the file, and the rest of the lost batch would then return under a free identity. It costs one batch without rows for each file that is new or has grown, and the main job nothing (reasoned). A file that an earlier release loaded gets its mark at its next load. One that ends at a regular place gets none, since those places move.

**Test.** The case, and `a_truncated_file_that_was_given_up_still_gets_its_new_rows`.
