# operator/admin-cannot-accept-a-loss

**Showed.** An independent check of operations followed the runbook for a ledger that waits for members, with an admin's token as it says. `accept-loss` got the same 503 that advises it, for a minute (2 of 2 runs). Only the root token works.

**Cause.** Any other token is checked by `ledger.newest()` (crates/node/src/tokens.rs:70), which needs the leader that the command is to bring about.

**Fix.** For this one route, a token that no leader can check is looked up in the best log among enough voters to meet every quorum. A ledger that has forgotten entries may lack a revocation, so it takes only the root token, and says so. See [the design](../../accepting-a-loss.md).

**Test.** The case, and `a_waiting_voter_knows_of_the_tokens_and_revocations_that_it_has_missed`.
