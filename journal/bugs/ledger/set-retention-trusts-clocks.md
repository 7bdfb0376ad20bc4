# ledger/set-retention-trusts-clocks

**Showed.** With clocks 60 days ahead, making a retention longer expired every batch.

**Cause.** `ALTER` recorded the wall clocks' time, and expiry took that as proven.

**Fix.** `ALTER` records no time, and expiry goes by [the ledger's own](../../retention.md#clocks).

**Test.** `clocks::a_change_of_retention_does_not_vouch_for_clocks_that_are_ahead` in the ledger's suite `cluster`.

**Cost.** That of [retention-future-row](retention-future-row.md).
