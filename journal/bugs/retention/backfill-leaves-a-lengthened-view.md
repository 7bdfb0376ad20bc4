# retention/backfill-leaves-a-lengthened-view

**Showed.** An independent check of [that fix](longer-view-retention-loses-rows.md) lengthened a view's retention, and then sent rows as old as its dropped groups beside a fresh one. They vanished from the view when their batch expired.

**Cause.** The `ALTER` looked only at the rows that the table had then.

**Fix.** Such a row is refused, as by a `CHECK`. That ends the loss. To take it would need a watermark for each span of snapshots.

**Test.** The case, and `state_tables::a_view_refuses_a_retention_that_it_cannot_keep` in the node's `queries`.
