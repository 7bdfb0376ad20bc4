# retention/early-future-row-keeps-expired-rows

**Showed.** In an independent check of retention, a table with `expiry = 'row'` got a row from the future, and only then a retention. The batch's expired rows stayed on the disks.

**Cause.** Such rows were noted only if the table had a retention at their commit.

**Fix.** From version 11 they are found from the shards' zone maps when a table gets a retention, and in all tables when the version becomes active.

**Test.** The case, and `expiry::expired_rows_beside_an_earlier_future_row_are_erased` in the node's `queries`.
