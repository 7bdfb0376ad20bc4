# ledger/slow-gateway-refuses-a-past-time

**Found by** an independent check of the core.

**Showed.** A gateway whose clock was 20 minutes behind said "that time has yet to come" of a time that the others answered. The 400 was not retryable.

**Cause.** The gateway compared the time with its own clock, although snapshots are dated by the voters'.

**Fix.** It goes by the ledger's last note and its own last poll, and asks the voters about any later time. That costs such a look back one more read of the ledger and one poll. If the voters that answer cannot tell the time, it gets a 503.

**Test.** The case, and `clocks::one_wrong_clock_misdates_no_snapshot_while_another_voter_is_away` in the ledger's `cluster`.
