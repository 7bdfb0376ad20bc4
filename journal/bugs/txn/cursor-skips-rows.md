# txn/cursor-skips-rows

**Showed.** A `FETCH` was broken off, and the transaction rolled back to a savepoint. The cursor went on from wherever its last batch had ended, which was neither after the rows that were sent nor after those that were asked for.

**Cause.** A cursor was marked as failed only if its own query had failed, and not if a `FETCH` or `MOVE` was cancelled or left suspended.

**Fix.** A cursor refuses to move while an earlier move has not ended well.

**Test.** `postgres::transactions::a_cursor_does_not_go_on_after_a_fetch_that_was_broken_off` in `end_to_end`.

**Cost.** A `FETCH` in a suspended portal must be read to its end before the next, which PostgreSQL does not ask.
