# ledger/resent-replacement-revives-a-row

**Showed.** An independent check of [floors](../../floors.md) found it. A batch that a floor had cut was given up and sent again. Its replacement then brought the expired row back.

**Cause.** [The guard](../retention/restored-replacement-revives-a-row.md) went by the snapshot of the replaced batch, and a resend has a new one.

**Fix.** It goes by the identity, which the ledger has noted before the floor.

**Test.** The case, and `a_batch_that_a_floor_has_cut_is_sent_again` in the node's `queries`.
