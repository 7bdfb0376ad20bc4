# saving/two-old-disks-forget-moves

**Showed.** An independent check of [saving/old-disk-forgets-move](old-disk-forgets-move.md) moved two of three voters, stopped all, and brought those two back on disks from before their moves. No node answered again.

**Cause.** Each of the two needs the other's report. It looked for the other at its former address, and passed over any report that had itself at the former one.

**Fix.** A voter whose own disk has it elsewhere takes all replicas' addresses from a better log that has it at its present one. It also counts a report that has it elsewhere, if that one's log is worse than this and nothing answers for it there.

**Test.** `members::two_voters_that_have_moved_come_back_together_on_disks_from_before`, in the ledger's suite `cluster`.

**Cost.** None.

**It showed again, as a race.** With many copies side by side on release builds, the case failed in 10 of 28 runs of `ed65424a`, and in 2 of 12 of `f42ef69f`. No leader was elected.

**Its second cause.** A voter's address stands in the layout and in Raft's membership, and the leader copies it over only at its next look, up to 250 ms later. If all stopped in between, no report had the voter at its present address. A replica that had lost power also looked for the others by the layout that it had applied, which may be older than its log.

**The second fix.** A voter hears of its move from the layouts that the others' logs lead to, and not from their reports. One whose first poll is not answered takes the addresses from its own log's layout. The first change alone did not pass the test.

**Its test.** `members::voters_come_back_at_addresses_that_only_the_layout_has` stops all voters in that very moment, with old disks and with whole ones. It fails without the fix, and passes with 60 seeds. The case held in 24 of 24 runs with the fix, and in 20 of 24 without.
