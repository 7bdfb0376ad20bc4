# retention/own-update-counts-twice-in-a-view

**Found by.** An independent check of the core.

**Showed.** A transaction saw rows in a view that it had updated or deleted, once they had expired into that view.

**Cause.** Its removals are hidden in the table, and cannot be hidden in the view's states.

**Fix.** Such a read fails with 40001.

**Test.** `statements::no_view_shows_a_removed_row_that_has_expired` in `queries`.

**Cost.** None.
