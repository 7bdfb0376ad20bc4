# safety/held-up-change-outlasts-revoke

**Showed.** In a simulated cluster, a change was held up on its way to the leader, and took effect seconds after a later revocation. It might have been a new token, or a `DROP`.

**Cause.** A revocation stops a request at its gateway, but nothing called back what that had sent.

**Fix.** Commands travel with the last revocation that their sender knew of, and the leader turns them away if there has been another. The sender tries again only while its request is still honoured. What a worker has already handed to its gateway has [a fix of its own](relayed-change-outlasts-revoke.md).

**Test.** `resending::a_request_that_a_revocation_overtakes_takes_effect_only_if_it_is_still_wanted`, in the suite `stories` of `tallyfold-ingest`.

**Cost.** A field of the state, and a few bytes in each tick. Commands that cross a revocation are sent twice.
