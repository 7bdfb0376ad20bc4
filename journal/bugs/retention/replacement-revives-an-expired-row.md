# retention/replacement-revives-an-expired-row

**Showed.** An independent check of [floors](../../floors.md) found it. In a table with `expiry = 'row'`, a batch lost its older row, and the retention was then made longer. A `?replaces=` that corrected the younger row brought the older one back, and a lasting view counted it twice (P30, P33, P64). `02dc40cf` leaves it out, and says so in `expired_rows`.

**Cause.** A replacement has a new identity and a snapshot after the floor, so neither `require_unexpired` nor the floor applies to it. Nothing asks whether a floor has cut the batch that it replaces.

**Fix.** If a floor has cut the replaced batch, a replacement with rows below that floor gets a 409, which says to leave them out. To take it and hide those rows would need a floor for a single batch, and stores know floors only by snapshots.

**Test.** The case, and `a_folded_row_is_looked_back_at_and_no_replacement_revives_it` in the node's `queries`.
