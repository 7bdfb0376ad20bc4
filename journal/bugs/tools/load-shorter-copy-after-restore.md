# tools/load-shorter-copy-after-restore

**Showed.** Five of a file's ten rows were deleted, and the table restored. A copy of its first seven rows was then loaded as a new file.

**Cause.** A [shorter copy](load-shorter-copy.md) is known by the length of the first batch, and a restored batch is listed with the rows that remained.

**Fix.** If that length is unknown, the same first row is enough to refuse the file.

**Test.** `load::again::a_shorter_copy_is_known_after_a_restore_that_lacks_some_rows`, end to end.

**Cost.** A different file with that first row needs `--as`.

**Attack.** An independent check read it, and found no other path that trusts a restored batch's length to call a file new.
