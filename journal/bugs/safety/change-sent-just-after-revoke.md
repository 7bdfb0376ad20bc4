# safety/change-sent-just-after-revoke

**Showed.** In an independent check of [an earlier fix](held-up-change-outlasts-revoke.md), a change that was held up on its way still took effect three seconds after a revocation.

**Cause.** A request goes on for up to 100 ms after its gateway has applied the revocation. What it sent in that time named this very revocation as the last one known, so the leader let it pass however late it came. A command that had just been turned away could be sent again in that time too.

**Fix.** A replica sends no command for 150 ms after it has applied a revocation. By then each request has had its token looked up again.

**Test.** `resending::a_request_sends_nothing_between_a_revocation_and_the_next_check_of_its_token`, in the suite `stories` of `tallyfold-ingest`.

**Cost.** After each revocation, saves and other changes wait up to 150 ms. Queries do not. An admin who revokes tokens without a pause can hold them up for as long.

**Suspected, by reading only.** A leader that is elected again, and has yet to apply a revocation, could let through a command that has been held up since its earlier term. This has not been reproduced.
