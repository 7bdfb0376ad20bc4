# safety/two-tokens-take-all-shares

**Found by** the fix of [one token's share](one-token-takes-other-shares.md), which left it.

**Showed.** Limited tokens held cursors until they were refused, and the admin's query got a 429.

**Cause.** Each token had a limit, but their sum had none.

**Fix.** `Budget::ration` gives all limited tokens together only half of what one leaves: of the places for queries, those for queries about the system, the long texts and the sessions' memory.

**Test.** The case, and `postgres::limits::several_tokens_leave_places_for_an_admin` in `end_to_end`.

**Cost.** Limited tokens share three quarters of the places for queries. Two can still keep a third limited one out, until an admin revokes them.
