# backups/views-name-passes-for-a-restore

**Showed.** A view called `restored_meters` lifted the limit on the cost of materialized views. That came with the fix of costly-view-bars-a-restore. An independent check of the fixes found it.

**Cause.** A restore was known by the beginning of a name.

**Fix.** The name must go on with a checksum.

**Test.** The case, and `views_that_could_not_be_declared_anew_are_restored`.
