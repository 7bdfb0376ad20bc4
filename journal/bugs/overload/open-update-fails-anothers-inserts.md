# overload/open-update-fails-anothers-inserts

**Found by.** An independent check of the fixes of transactions.

**Showed.** While one session had an `UPDATE` of a year open, each `INSERT` of another became a batch, until it had too many. No release had this.

**Cause.** Each lifetime could keep 1 MiB between statements, so one transaction kept the gateway's whole budget for buffers.

**Fix.** That limit holds for all of a table's lifetimes together. They are all staged, side by side, when a statement ends above it or the budget runs out.

**Test.** `lifetimes::an_open_update_of_many_days_keeps_no_buffers` in `queries`.

**Cost.** None.
