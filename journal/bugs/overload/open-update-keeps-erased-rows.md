# overload/open-update-keeps-erased-rows

**Found by.** An independent check of overload.

**Showed.** An erasure was done while the staged copy of an idle `UPDATE` still had the erased row, in a log file of each replica.

**Cause.** The fence for which an erasure waits spared every staged batch, whatever it was made from.

**Fix.** A staged batch names the table, the times and the first snapshot of the rows that it copies. Before each fence, a gateway gives up those that meet a removal which is being erased, and their transactions get 40001. Rows that are still in memory are validated before the commit stages them. See [the design](../../what-clients-keep-open.md).

**Test.** `postgres::holdings::an_erasure_ends_only_the_open_updates_that_may_have_its_rows` and `a_commit_writes_no_erased_row_back_to_a_disk` in `end_to_end`.

**Cost.** A large `UPDATE` that is open from before a removal until its erasure fails if their times meet, even if their keys do not.
