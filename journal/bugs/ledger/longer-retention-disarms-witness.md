# ledger/longer-retention-disarms-witness

**Showed.** After a retention went from 5 seconds to 10 minutes, a jump of the clocks by an hour expired every batch.

**Cause.** The time at which the floor fell due was worked out from the new retention, which gave a time in the future.

**Fix.** No time is derived from the floor. Expiry goes by [the ledger's own](../../retention.md#clocks).

**Test.** `clocks::a_change_of_retention_does_not_vouch_for_clocks_that_are_ahead` in the ledger's suite `cluster`.

**Cost.** That of [retention-future-row](retention-future-row.md).
