# safety/sessions-are-in-no-budget

**Showed.** 39 idle sessions with 16 long portals each took a gateway past its memory.

**Cause.** Each portal had two copies of its text, and nothing added up the sessions.

**Fix.** Portals share their statement's text. A session's messages, statements, portals, cursors, savepoints and rows of a `COPY` count against an eighth of `memory_bytes`, beyond its first 64 KiB. A message counts as it arrives, and half of the budget is only for the rows of a `COPY`. One that finds no room is closed with 53200.

**Test.** `postgres::limits::sessions_share_one_budget_of_memory` in `end_to_end`.

**Cost.** None.
