# backups/restore-counts-expired-rows

**Showed.** In an independent check of backups, a restored table with `expiry = 'row'` counted rows that were eight days past its retention. Late rows of any batch did the same, and so did a view's groups that were too old when they were folded.

**Cause.** Only the watermark hides rows, and it rose only at a step that found old ones.

**Fix.** From version 11, rows below the limit make the step due again. To leave them out at intake would change the batch's digest, and keep them from a view.

**Test.** The case, and `expiry::late_rows_expire_before_the_next_step` in the node's `queries`. For views, `state_tables::groups_that_are_folded_too_old_expire_at_once`.

**Cost.** They count until the leader's next look, which is half a second away.
