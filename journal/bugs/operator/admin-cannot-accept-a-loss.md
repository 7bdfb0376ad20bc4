# operator/admin-cannot-accept-a-loss

**Showed.** An independent check of operations followed the runbook for a ledger that waits for members, with an admin's token as it says. `accept-loss` got the same 503 that advises it, for a minute (2 of 2 runs). Only the root token works.

**Cause.** Any other token is checked by `ledger.newest()` (crates/node/src/tokens.rs:70), which needs the leader that the command is to bring about.

**Fix.** Open.

**Test.** `tests/promises/cases/operator/admin-cannot-accept-a-loss.py`.
