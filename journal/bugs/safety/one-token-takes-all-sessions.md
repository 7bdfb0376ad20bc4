# safety/one-token-takes-all-sessions

**Showed.** A token that may read no table held all 1,024 PostgreSQL sessions of a gateway, and no other token got one. Its idle sessions also kept their cursors, transactions and memory after it was revoked.

**Cause.** Sessions went to whoever came first, and a token was checked only for a statement.

**Fix.** On a full port, a newcomer takes the place of the oldest session of the token that has the most, if that has at least two more than the newcomer's. An idle session checks its token every two seconds, and lets go of all that it holds once that is revoked.

**Test.** `one_token_cannot_take_all_sessions` and `an_idle_session_of_a_revoked_token_lets_go_of_what_it_holds`, in `postgres::limits` of `end_to_end`.

**Cost.** On a full port a session may be closed without a message, which rolls its transaction back.
