# store/flaky-read-taken-for-damage

**Showed.** In a story, by an independent check of [a fix](copy-given-back-only-once.md). Half of the reads of the log failed while four copies awaited their commit. Seconds later the store had lost two, though both were sound.

**Cause.** A review read a failed copy twice: once to take it back, and once to see whether the disk refused it. If the first read failed and the second did not, the copy passed for damaged, and its file was let go at once.

**Fix.** A copy passes for damaged only if one and the same read gives its bytes and shows them to be bad.

**Test.** `doubts::a_copy_that_awaits_its_commit_outlasts_reads_that_fail_at_random`, in the store's suite.

**Cost.** None.

**Attack.** An independent check, by reading alone, found nothing in any order of failed and good reads, or in a copy that fails during a try.
