# ledger/create-under-fast-clocks

**Showed.** A table that was made while the clocks were 60 days ahead refused today's rows with 410 for 25 days.

**Cause.** Its first floor came from the wall clocks alone, and a floor never falls.

**Fix.** A new table has no floor, and its limit comes from [the ledger's time](../../retention.md#clocks).

**Test.** `clocks::a_table_that_is_made_under_fast_clocks_takes_the_rows_of_today` in the ledger's suite `cluster`.

**Cost.** That of [retention-future-row](retention-future-row.md).
