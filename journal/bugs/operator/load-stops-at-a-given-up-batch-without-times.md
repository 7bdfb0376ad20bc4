# operator/load-stops-at-a-given-up-batch-without-times

**Found by** an independent check of the late fixes.

broken promise; several faults; P56, D45

**Showed.** The case of load-stops-at-a-corrected-given-up-batch, in a table without a time column. Every later `load` stops at the given-up batch, now calls it "lines 2 to 5" although it had two lines, and never adds the file's new rows. docs/loading.md says that the rest is added unless new columns or an interrupted load have left its end unsure, and there was neither. In random histories, 8 of 9 such tables with a refused batch stayed stuck, and 1 of 22 with a time column. No deleted row came back. f9352a16 has it too.

**Cause.** `mark_end` marks a cut only if the table `has_times()`. So nothing says where the last batch before the give-up ended, and `has_its_first_end` is never true of it.

**Fix.** It is open. This has been proposed: Mark irregular ends in every table, or take the end from the given-up batch's record where that has its rows. Until then, correct docs/loading.md, and have the message name a way in: the new lines as a file of their own.

**Test.** The case, which is expected to fail.
