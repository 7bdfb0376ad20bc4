# ledger/longer-retention-refuses-late-rows

**Showed.** An empty table's retention went from a day to 10 years, and a row that was 47 hours late still got 410.

**Cause.** New batches were refused by the floor, which rose with time whether or not anything expired, and never falls.

**Fix.** New batches are refused by a *limit*, which follows the retention both ways. The floor rises only just past batches that have expired. Below those the refusal stays, since their identities are forgotten.

**Test.** `clocks::a_longer_retention_takes_late_rows_but_none_as_old_as_a_batch_that_has_expired` in the ledger's suite `cluster`.

**Cost.** A table has one more field in the checkpoint. A batch between the floor and the limit is copied to the workers before the ledger refuses it, since a node's copy of the limit may be too high.
