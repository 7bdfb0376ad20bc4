# review/backup-by-another-user-never-ends

**Found by** an independent check of the design and the documents. Its lines of code are those of release 0.6.

broken promise · plain use · P53, D64, D65

**Showed.** The systemd unit runs nodes as their own user. Another user runs `backup` into a folder that both may write. The first backup works. After a `DELETE`, each later one replaces the manifest and then fails with "Permission denied". DuckDB reads 19 rows for 9, and the deleted row stays (2 of 2 runs).

**Cause.** Workers make `tables/` and its folders with their own umask, and crates/backup/src/completion.rs:153 deletes in them as the command's user. Neither the unit nor docs/backup.md provides for that.

**Fix.** Whoever writes a file gives the folders above it the destination's group and mode, unless the destination is sticky. A backup that still could not delete in one of its folders stops before it writes a manifest, and names the ways in. It costs a few `stat` calls for each file.

**Test.** The case, and `a_new_folder_is_as_open_as_the_destination_unless_that_is_sticky`.
