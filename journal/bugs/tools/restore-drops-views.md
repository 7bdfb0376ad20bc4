# tools/restore-drops-views

**Showed.** A plain view whose table was absent was left out of a restore.

**Cause.** Views were made by `CREATE VIEW`, which plans them.

**Fix.** Their stored text goes into the catalog as it is.

**Test.** `backup::mishaps::a_view_is_restored_though_its_table_is_absent`, end to end.

**Cost.** None.
