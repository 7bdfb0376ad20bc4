# backups/unexamined-hold-is-passed-over

**Showed.** After one failed `statx`, a backup deleted the files of an unfinished restore. An independent check of operations found it.

**Cause.** The library's listing of a folder passes over a file that it fails to examine.

**Fix.** A folder's holds are listed by their names, and one that cannot be examined keeps every file.

**Test.** The case, and `a_hold_that_cannot_be_read_keeps_every_file`.
