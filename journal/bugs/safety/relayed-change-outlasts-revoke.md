# safety/relayed-change-outlasts-revoke

**Showed.** In an independent check, a worker and its gateway were frozen amid a token's retractions. After `revoke` had returned at another gateway 146 batches counted, and when the first one woke it retracted two more. Saves take the same path.

**Cause.** Only the worker knew whose request it was, so [only the worker could stop it](request-outlasts-revoke.md). The gateway sent the command again whenever [the leader turned it away](held-up-change-outlasts-revoke.md). The documents warned of that.

**Fix.** A worker's commits and retractions carry the hash of their token. The gateway looks it up before each try, and gives up with a 503 if it is gone. A command that leaves before the gateway has heard of the revocation is turned away by the leader, as before.

**Test.** `resending::a_gateway_carries_out_a_workers_changes_only_while_their_token_lasts`, in the suite `stories` of `tallyfold-ingest`, and the case of this name.

**Cost.** Messages are of version 8. Each relayed commit or retraction takes one byte more, or 33 with a token other than the root's. A gateway that has yet to hear of a new token passes the worker on to the next.

**Attack.** In an independent check, 12 tokens were each made while one gateway was frozen, and used at once at a worker as that gateway woke: all 192 saves were confirmed. Each was then revoked amid 60 more saves. All that was confirmed counted once, the rest got a 503 and did not count, and nothing changed after `revoke` had returned. It is not known that any save met a gateway that still lagged. By the code, that gives a 503, which is no refusal, and the worker asks the next.
