# ledger/slow-leader-stops-retention

**Showed.** With only the leader's clock a day slow, nothing expired.

**Cause.** The leader proposed nothing until its own wall clock agreed, and then took the earliest of the first answers, which include its own.

**Fix.** The leader looks at [the ledger's time](../../retention.md#clocks). Only the median of all answering voters' wall clocks can hold expiry back.

**Test.** `clocks::a_slow_leader_delays_no_expiry` in the ledger's suite `cluster`.

**Cost.** That of [retention-future-row](retention-future-row.md).

## Again, with a voter away

**Showed.** An independent check found the case broken in four runs of five, after the time had been taught to [go back with the clocks](founded-under-fast-clocks.md).

**Cause.** While one voter of three restarted, the lower of two answers was the one slow clock, and the time was put back to it. The leader then asked the others again only when its own clock jumped.

**Fix.** The time is put back only as far as a majority of all voters is behind. While it is put back and a row speaks against that, the leader keeps asking the others.

**Test.** `clocks::one_slow_clock_puts_no_time_back_while_another_voter_is_away` and the test after it.

**Cost.** One more number in an anchor, and in that state two small questions a second to each voter.
