# retention/renamed-column-bars-a-look-back-at-a-view

**Showed.** An independent check of retention got a 404 for `as_of` of a materialized view, after a column of its table was renamed, and after the view's `UNDROP`.

**Cause.** The view gets a new id so that its rollup begins again, and the history of names took that for another view.

**Fix.** The ledger tells the history that the new id succeeds the old.

**Test.** The case, and `a_view_that_is_made_anew_keeps_its_past` in `end_to_end`.

**Cost.** It needs version 11.
