# safety/request-outlasts-revoke

**Showed.** A stolen token sent the headers of `POST /v1/tokens`, was revoked, sent the body, and got a new token.

**Cause.** A token was checked once, as its request began.

**Fix.** A request, and the stream of its answer, makes progress only for 100 ms after its token was last checked (`Bearer::while_honoured`). `revoke` waits longer than that beyond the lease. A statement that is cut short is `in_doubt` unless it is a query. For a commit that was already on its way, see safety/held-up-change-outlasts-revoke.

**Test.** `postgres::limits::no_request_outlasts_its_token` in `end_to_end`.

**Cost.** Without a majority of the ledger for 4 s, a running request of any token but the root's fails, as a new one does.
