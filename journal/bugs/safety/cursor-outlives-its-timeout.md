# safety/cursor-outlives-its-timeout

**Showed.** 256 cursors that had timed out kept the admin's queries out.

**Cause.** The deadline was noticed only when somebody asked for rows, and any token could hold all places.

**Fix.** A timer drops the rows of every answer at its deadline, and with them its place and its sandbox. No token but an admin's may hold more than half the places.

**Test.** `postgres::limits::a_cursor_that_nobody_reads_ends_at_its_timeout` and `one_token_cannot_take_all_places` in `end_to_end`.

**Cost.** One token runs 128 statements at once at a gateway. Rows that were ready but unread at the deadline are no longer given.
