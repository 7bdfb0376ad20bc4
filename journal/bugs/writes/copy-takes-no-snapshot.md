# writes/copy-takes-no-snapshot

**Found by.** An independent check of writes through SQL.

**Showed.** A `REPEATABLE READ` transaction that began with `COPY` saw a row that was committed after that.

**Cause.** `COPY` passed by the bookkeeping of other statements.

**Fix.** It pins the snapshot as it begins, and notes its reads as they do.

**Test.** `postgres::statements::copy_has_the_clock_and_the_snapshot_of_its_transaction` in `end_to_end`.

**Cost.** None.
