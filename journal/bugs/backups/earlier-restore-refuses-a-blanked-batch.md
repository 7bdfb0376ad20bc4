# backups/earlier-restore-refuses-a-blanked-batch

**Showed.** `02dc40cf` restored this release's backup of a keyed table with a dropped or retyped column, and then refused every replay. That came with `2c20922c`. An independent check of the fixes found it.

**Cause.** It keeps a keyed batch's digest only if the batch lacks rows, and the manifest still had format 4.

**Fix.** Such a column is left out of a keyed table's files only after `finalize`, and the manifest then has format 5.

**Test.** The case in `tests/promises/upgrades`, and `a_backup_lacks_a_dropped_column_and_its_batch_is_a_duplicate_all_the_same`.
