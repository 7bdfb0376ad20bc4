# operator/earlier-leader-revives-a-token

**Showed.** Amid a rolling upgrade, `accept-loss` at an upgraded gateway left a revoked token valid. An independent check of the fixes found it. Its case is in `tests/promises/upgrades`.

**Cause.** Only the leader adds the revocations, and one of `02dc40cf` adds none.

**Fix.** If there are tokens, the gateway refuses, and says how to go on. It cannot revoke them afterwards, since it may have to stop at once.

**Test.** The case, and `no_leader_is_asked_to_accept_a_loss_that_would_leave_the_tokens_valid`.

The fix and both tests went with version 10, since no leader of that release runs beside this one.
