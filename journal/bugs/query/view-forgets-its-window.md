# query/view-forgets-its-window

**Showed.** After a `DELETE`, a view with `WHERE ts >= …` counted rows from before that time.

**Cause.** A page that was folded again put its own range of times in the place of the view's window.

**Fix.** `rows_for` intersects the two. Margins, which do lie outside a window, have a function of their own.

**Test.** `script::rollups_in_step` in the node's `queries` suite.

**Cost.** Stored summaries are made again once, by their new format.
