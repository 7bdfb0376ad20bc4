# ledger/undrop-one-slow-clock

**Showed.** A table that was dropped through a voter whose clock was two days slow was purged within 8 s.

**Cause.** The drop was stamped with the earliest of a majority's wall clocks, which is the unsafe side for the start of a grace period.

**Fix.** The sender anchors [the ledger's steady time](../../retention.md#clocks), and the rule stamps the drop with the newest anchor.

**Test.** `clocks::a_grace_period_is_whole_whichever_clocks_are_wrong` in the ledger's suite `cluster`.

**Cost.** That of [retention-future-row](retention-future-row.md).
