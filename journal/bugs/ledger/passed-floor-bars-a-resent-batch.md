# ledger/passed-floor-bars-a-resent-batch

**Showed.** An independent check of the fixes to restores found it. In a table that expires by row, the watermark had reached a [floor](../../floors.md) again. A given-up batch with rows on both sides got a 410 when it was resent (D89, P9).

**Cause.** The ledger refused it for its row below the floor, and a node cuts a batch only at floors above the watermark.

**Fix.** The ledger leaves aside the rows that the watermark hides.

**Test.** The case, and `a_floor_that_expiry_has_passed_bars_no_given_up_batch` in `end_to_end`.
