# safety/revoked-session-keeps-its-tables

**Found by.** A lead of an independent check of the clients.

**Showed.** A revoked token's idle session stayed in `system.sessions`, and kept its temporary tables (P59, D3).

**Cause.** Its connection stays open to tell the client why it has ended, and the entry in the list lasted as long as that.

**Fix.** The entry goes with the session.

**Test.** The case, and `an_idle_session_of_a_revoked_token_lets_go_of_what_it_holds` in `end_to_end`.
