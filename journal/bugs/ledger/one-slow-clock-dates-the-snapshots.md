# ledger/one-slow-clock-dates-the-snapshots

**Found by** an independent check of the core.

**Showed.** One voter's clock was 45 s behind, and another voter was down. `as_of` a time of that stretch had a batch that was sent 44 s later, with the stamps as without them.

**Cause.** Notes and stamps went by the lower median of the clocks that answered, which of two is the slower one. That is the safe side for retention, but a look back has none.

**Fix.** A poll now gives the [span in which a majority's time must lie](../../times-of-snapshots.md#when-the-clocks-that-answer-disagree). If that is wider than a second, the clock counts that has kept pace with the steady time since the last note. If none has, the leader makes neither notes nor stamps, and those times are refused.

It costs no message and no stored byte. A leader that cannot tell the time polls twice a second until it can.

**Test.** The case, `clocks::one_wrong_clock_misdates_no_snapshot_while_another_voter_is_away` in the ledger's `cluster`, and `no_minority_of_clocks_decides_the_time`.
