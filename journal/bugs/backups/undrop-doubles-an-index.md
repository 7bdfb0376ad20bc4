# backups/undrop-doubles-an-index

**Showed.** An independent check of backups brought back a table whose index's name had been used again. The next backup could not be restored.

**Cause.** `UNDROP` did not look at the names of indexes, and a restore declares each anew.

**Fix.** From version 11 the index that comes later gets a number after its name. Twins that exist are renamed when the version becomes active, and a restore leaves out those of an older backup.

**Test.** The case, and `catalog::an_index_that_comes_back_takes_a_free_name` in the node's `queries`.
