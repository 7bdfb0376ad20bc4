# store/copy-given-back-only-once

**Showed.** In a story, by an independent check of [a fix](bad-sector-keeps-log-for-ever.md). On a full disk, reads of the log failed and worked again, several times over, while eight copies awaited their commit. The store then lacked all eight, though the disk had them.

**Cause.** That fix lets a file give each copy only once. A copy that had failed a second time was thus neither taken back nor kept in doubt, and its file was let go.

**Fix.** A copy that has failed, and can be read again, is always taken back. That happens once for each failure, so a file with a bad sector still goes.

**Test.** `doubts::a_copy_that_awaits_its_commit_outlasts_reads_that_fail_again_and_again`, in the store's suite.

**Cost.** None.

**Attack.** An independent check found two more ways to lose such a copy: [reads that fail at random](flaky-read-taken-for-damage.md), and [a count that was used up](copy-pays-for-earlier-refusals.md). With those mended, random stories of failing reads and opens, bad sectors, a full disk, commits, erasures, restarts and power cuts lost no batch, and left no file in doubt.
