# txn/retry-forgets-as-of

**Showed.** `SET as_of`, `INSERT … SELECT` and `RESET as_of` were one implicit transaction, and a rival made the target anew before its commit. The second try saved the newest rows, and not those of the snapshot.

**Cause.** A lone write was tried again with the settings of the commit.

**Fix.** It keeps its `as_of`.

**Test.** `postgres::rivals::a_lone_write_is_tried_again_at_the_snapshot_that_it_has_asked_for` in `end_to_end`.

**Cost.** None.

**Attack.** An independent check only read it. Of the other settings that may change before the commit, it found none that changes the rows of a write.
