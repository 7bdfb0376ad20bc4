# ledger/longer-retention-bars-a-resend

**Showed.** An independent check of [floors](../../floors.md) found it. In a table with `expiry = 'row'`, a batch lost one row, the retention grew, and the batch was later given up. Sent again, it got a 409, though nothing had been removed (D89). The message advises another identity, under which nothing keeps the expired row out. `02dc40cf` takes the batch without that row.

**Cause.** The lowering records a trim, which [passed for a removal](../retention/waiting-trim-bars-a-resend.md). Past that, the ledger refuses the batch, since no floor would hide its expired row at its new snapshot.

**Fix.** The node then leaves the rows below the floor out, counts them in `expired_rows`, and saves the rest under a digest that still knows the whole batch. One that is sent with `from_offset` or `replaces` keeps the refusal.

**Test.** The case, and `a_batch_that_a_floor_has_cut_is_sent_again` in the node's `queries`.
