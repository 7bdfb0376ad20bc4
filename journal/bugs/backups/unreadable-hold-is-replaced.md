# backups/unreadable-hold-is-replaced

**Showed.** An interrupted restore was run again while its hold could not be read. It restored a later snapshot, and the next backup deleted the last copy of the earlier rows. It was found by reading.

**Cause.** `held_for` took any error for no hold. And a backup found holds by the library's listing, which passes over a file that it fails to examine.

**Fix.** Such a restore fails, unless it needs no hold. A folder's holds are listed by their names, and one that cannot be examined keeps every file.

**Test.** The case, and `a_hold_that_cannot_be_read_keeps_every_file`.
