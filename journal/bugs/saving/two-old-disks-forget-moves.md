# saving/two-old-disks-forget-moves

**Showed.** An independent check of [saving/old-disk-forgets-move](old-disk-forgets-move.md) moved two of three voters, stopped all, and brought those two back on disks from before their moves. No node answered again.

**Cause.** Each of the two needs the other's report. It looked for the other at its former address, and passed over any report that had itself at the former one.

**Fix.** A voter whose own disk has it elsewhere takes all replicas' addresses from a better log that has it at its present one. It also counts a report that has it elsewhere, if that one's log is worse than this and nothing answers for it there.

**Test.** `members::two_voters_that_have_moved_come_back_together_on_disks_from_before`, in the ledger's suite `cluster`.

**Cost.** None.
