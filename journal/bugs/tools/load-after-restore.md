# tools/load-after-restore

**Showed.** After a `DELETE` and a restore, a grown file was refused as changed, and a replay was told too few rows.

**Cause.** A restored batch is listed with the rows that remained, and the loader cut the file by that number.

**Fix.** The loader finds the batch's end by the digest of its original rows, which a restore keeps. That works for the backups of 516628f too. A
replay's receipt has the replay's own number of rows. The listing still gives the number that was restored.

**Test.** `load::again::a_file_may_grow_after_a_restore_that_lacks_some_of_its_rows`, end to end.

**Cost.** The first load after a restore may hash many beginnings of a file's last batch.
