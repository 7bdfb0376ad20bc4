# safety/fetch-after-add-column

**Open.** Found by an independent check of the fix for safety/flush-after-add-column. No fix has been tried yet.

**Showed.** After a batch of 900,000 rows, 250 new columns and a `DELETE`, one fetch of the batch takes a node past 1,280 MiB. So does a backup.

**Cause.** The rows are given the new columns, as NULLs that take no room, before `undeleted` filters them, which writes each column out.

**Test.** The case of this name.
