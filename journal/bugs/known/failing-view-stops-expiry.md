# known/failing-view-stops-expiry

**Showed.** In an independent check of the documents' limits, one producer sent a row on which a lasting view divided by zero. No row of the table expired after that, and the cluster called itself healthy.

**Cause.** Rows expire only with their states, and the leader repeated the failing fold for ever.

**Fix.** Intake and SQL try such a view's expressions on new rows, and refuse those on which it fails. A replay of an earlier batch is still a duplicate. From version 11 a fold that fails all the same is named in `problems`, without any value of a row.
One watermark cannot hold back a single batch, and to skip the row would make the view wrong.

**Test.** The case, and `state_tables::a_row_on_which_a_view_fails_is_refused` in the node's `queries`. The stall has `a_view_that_stops_an_expiry_is_named`.

**Cost.** A lasting view's conditions and computed values are evaluated once more, at intake. A row from before the view can still stop an expiry until it is corrected.
