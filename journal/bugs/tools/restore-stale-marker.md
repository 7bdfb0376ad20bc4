# tools/restore-stale-marker

**Showed.** After an interrupted restore and a `DROP TABLE`, the next restore reported success and made no table.

**Cause.** The marker view was taken as proof that all rows were in place.

**Fix.** The marker lists the ids of the restore's tables. A table counts as restored only if its name still has one of those ids, and a view only if
it has the backup's query. Whatever is missing is filled again, and any other namesake is refused.

**Test.** `backup::mishaps::an_interrupted_restore_takes_only_its_own_tables_for_restored`, end to end.

**Cost.** None.
