# safety/headers-take-the-session-budget

**Showed.** Found by an independent check of the fix for safety/sessions-are-in-no-budget. 52 sessions send five bytes each, and the `COPY` of another client is ended with 53200. It lasts until they time out, and can be repeated.

**Cause.** A message is charged by the length that its header claims, one token may take the whole budget, and the session that asks last is the one that is closed.

**Fix.** A message is charged as its bytes arrive, and half of the budget is kept for the rows of `COPY`.

**Test.** `statements_and_messages_leave_room_for_the_rows_of_a_copy`, among the units of `postgres`.

**Cost.** Statements and cursors have only a sixteenth of `memory_bytes`.
