# review/deleted-key-gets-an-outranked-version

**Found by.** An independent reading of the write path.

**Showed.** A transaction deleted a key and inserted a lower version. A late batch, which did not count when it was confirmed, outranked that row afterwards.

**Cause.** The removal spared all versions after the snapshot that was read.

**Fix.** See [deleted-key-survives-an-equal-update](../writes/deleted-key-survives-an-equal-update.md).

**Test.** `corrections::a_deleted_key_loses_versions_that_left_it_the_same` in `queries`.

**Cost.** None.
