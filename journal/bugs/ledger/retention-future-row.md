# ledger/retention-future-row

**Showed.** One meter had sent a row dated 2099. When two of three voters' clocks jumped 60 days, batches that were a minute old expired under a retention of 35 days.

**Cause.** The newest time in a table vouched for the wall clocks, so one stray row disarmed that check for good.

**Fix.** The ledger has [a time of its own](../../retention.md#clocks), which only the uptime of the voters' machines advances. Rows never move it.

**Test.** `clocks::a_row_from_the_future_does_not_vouch_for_clocks_that_are_ahead` in the ledger's suite `cluster`.

**Cost.** The log has a new command, `Anchor`, once a minute and before each `DROP TABLE` or change of a retention, which thus take two more rounds of the ledger. After an outage of every voter's machine, expiry is late by its length until `tallyfold cluster set-time` is run.
