# writes/copy-has-a-now-of-its-own

**Found by.** An independent check of writes through SQL.

**Showed.** Rows that `COPY` gave a `DEFAULT now()` were older than their transaction's `now()`, so `DELETE … WHERE loaded < now()` took them.

**Cause.** Only statements that went through `Session::ask` were given the transaction's clock.

**Fix.** Every request of a session has it. Over HTTP, all parts of a compound statement share one.

**Test.** `postgres::statements::copy_has_the_clock_and_the_snapshot_of_its_transaction` in `end_to_end`.

**Cost.** None.
