# txn/cursor-skips-rows

**Showed.** A `FETCH` was broken off, and the transaction rolled back to a savepoint. The cursor went on from wherever its last batch had ended, which was neither after the rows that were sent nor after those that were asked for.

**Cause.** A cursor was marked as failed only if its own query had failed, and not if a `FETCH` or `MOVE` was cancelled or left suspended.

**Fix.** A cursor refuses to move while an earlier move has not taken all its rows.

**Test.** `postgres::transactions::a_cursor_does_not_go_on_after_a_fetch_that_was_broken_off` in `end_to_end`.

**Cost.** A `FETCH` in a suspended portal must have taken all the rows that it asks for, or met the end, before the next, which PostgreSQL does not ask.

**Attack.** An independent check found that the first fix broke asyncpg's `fetchrow` and `fetchval` of a `FETCH`. They ask for one row and leave the portal suspended, so the second was refused. A move now ends with the last row that it takes: `a_cursor_goes_on_after_a_fetch_that_has_taken_all_its_rows`.
Another check mixed suspended, unexecuted and whole `FETCH`es, on the wire and by asyncpg. No row was skipped or repeated.
