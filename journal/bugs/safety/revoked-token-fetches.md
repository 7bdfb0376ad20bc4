# safety/revoked-token-fetches

**Showed.** After its token was revoked, a session fetched 199,999 rows from a cursor.

**Cause.** Only statements that go to the gateway checked the token.

**Fix.** Every wait of a session, and every sending of rows, goes through `Bearer::while_honoured`.

**Test.** `postgres::limits::no_request_outlasts_its_token` in `end_to_end`.

**Cost.** As for safety/request-outlasts-revoke.
