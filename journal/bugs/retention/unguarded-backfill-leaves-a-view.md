# retention/unguarded-backfill-leaves-a-view

**Showed.** An independent check of expiry suspected that a view which was shortened and lengthened before `finalize` still lost rows. It did: two of three days vanished as they expired from the table. An independent check of the core lost old rows that came while the view was dropped, or whose transaction was open while its retention grew.

**Cause.** The watermark of the view's states never falls, and hides the new ones. [The](longer-view-retention-loses-rows.md) [two](backfill-leaves-a-lengthened-view.md) refusals look only at the `ALTER` and at the write.

**Fix.** The fold itself is refused if the view should keep a state that its watermark would hide. The rows stay in the table, so the view stays right, and `problems` names it. That ends the loss by whichever way the rows have come. To try rows on a dropped view would undo [another fix](dropped-view-refuses-a-batch.md).

**Test.** The case, and `state_tables::rows_stay_while_their_view_would_lose_them` in the node's `queries`.

**Cost.** The table's rows do not expire until the view has a shorter retention again, or a new view has taken its place.
