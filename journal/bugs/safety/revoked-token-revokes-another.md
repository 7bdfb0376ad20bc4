# safety/revoked-token-revokes-another

**Showed.** In an independent check, an admin's token revoked another after its own revocation had returned. Its request had been let in by a gateway that could not reach the ledger just then.

**Cause.** Since a token may revoke itself, this one route was not [stopped with its token](request-outlasts-revoke.md), and went on trying for 30 s.

**Fix.** The change is made only while the asker's token is honoured. If that ends and the named token is gone, the request has succeeded.

**Test.** `security::a_token_revokes_no_other_after_its_own_revocation_but_may_revoke_itself` in `end_to_end`.

**Cost.** Without a ledger, such a request gets its 503 after about 5 s and not 30, as on the other routes.
