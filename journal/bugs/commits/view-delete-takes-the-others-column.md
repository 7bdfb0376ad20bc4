# commits/view-delete-takes-the-others-column

**Showed.** An independent check of commits ran `DELETE FROM days USING audits WHERE … AND wh = 0` on a view that outlives its rows. Both have a `wh`. It erased a day of 500 Wh, where PostgreSQL calls the name ambiguous.

**Cause.** The state table stood in the view's place. It has only the view's keys, so the name went to the other table.

**Fix.** The statement's query is first planned over the view itself.

**Test.** The case, and `writes.slt` in the node's `queries`.

**Cost.** One more plan for each `DELETE` from a view.
