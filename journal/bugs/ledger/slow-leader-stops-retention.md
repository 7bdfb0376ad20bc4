# ledger/slow-leader-stops-retention

**Showed.** With only the leader's clock a day slow, nothing expired.

**Cause.** The leader proposed nothing until its own wall clock agreed, and then took the earliest of the first answers, which include its own.

**Fix.** The leader looks at [the ledger's time](../../retention.md#clocks). Only the median of all answering voters' wall clocks can hold expiry back.

**Test.** `clocks::a_slow_leader_delays_no_expiry` in the ledger's suite `cluster`.

**Cost.** That of [retention-future-row](retention-future-row.md).
