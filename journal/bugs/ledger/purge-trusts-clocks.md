# ledger/purge-trusts-clocks

**Showed.** A table was dropped with a day's grace, the clocks jumped two days, and it was purged within seconds.

**Cause.** The purge asked only the wall clocks.

**Fix.** A grace period is counted in [the ledger's steady time](../../retention.md#clocks), which not even an operator can set.

**Test.** `clocks::a_grace_period_is_whole_whichever_clocks_are_wrong` in the ledger's suite `cluster`.

**Cost.** That of [retention-future-row](retention-future-row.md).
