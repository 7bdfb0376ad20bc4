# backups/earlier-release-takes-a-newer-backup

**Showed.** `02dc40cf` restored a backup of this release with exit code 0, and a view with distinct counts then answered `corrupt`. An independent check of operations found it. Its case is in `tests/promises/upgrades`.

**Cause.** The manifest said format 4 whatever it held.

**Fix.** It says 5 if a table needs version 11.

**Test.** The case, and `a_backup_has_the_format_of_the_last_release_only_if_that_can_restore_it`.
