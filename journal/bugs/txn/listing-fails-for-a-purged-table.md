# txn/listing-fails-for-a-purged-table

**Showed.** On a busy machine, `txn/sessions-leave-nothing-behind` got a 404 for `SELECT name FROM system.tables`, just as a session's temporary table went.

**Cause.** The listing reads the catalog, asks the workers for sizes, and then fails for a table that has been purged meanwhile. `bb7305f1` has the same code.

**Fix.** Such a table is left out.

**Test.** Only that case, which seldom meets the race.
