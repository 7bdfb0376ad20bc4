# safety/fetch-after-add-column

**Showed.** Found by an independent check of the fix for safety/flush-after-add-column. After a batch of 900,000 rows, 250 new columns and a `DELETE`, one fetch of the batch takes a node past 1,280 MiB. So does a backup.

**Cause.** The rows are given the new columns, as NULLs that take no room, before `undeleted` filters them, which writes each column out.

**Fix.** A column that is all NULL is cut to length, and not filtered.

**Test.** `removals::a_fetch_after_a_delete_does_not_write_out_added_columns`, in `queries`.

**Cost.** None.
