# saving/two-old-disks-forget-moves

**Showed.** An independent check of [saving/old-disk-forgets-move](old-disk-forgets-move.md) moved two of three voters, stopped all, and brought those two back on disks from before their moves. No node answered again.

**Cause.** Each of the two needs the other's report. It looked for the other at its former address, and passed over any report that had itself at the former one.

**Fix.** A voter whose own disk has it elsewhere takes all replicas' addresses from a better log that has it at its present one. It also counts a report that has it elsewhere, if that one's log is worse than this and nothing answers for it there.

**Test.** `members::two_voters_that_have_moved_come_back_together_on_disks_from_before`, in the ledger's suite `cluster`.

**Cost.** None.

**Open again, as a race.** With many copies side by side on release builds, the case failed in 10 of 28 runs of `ed65424a`, and in 2 of 12 of `f42ef69f`. In the one run whose logs were read, n1 went on waiting for n2, and no leader was elected within the case's 40 s. The cause is not traced. The case is unchanged, but only `.ci/nightly` runs it until this is mended.
