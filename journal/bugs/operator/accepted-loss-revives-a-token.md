# operator/accepted-loss-revives-a-token

**Showed.** A token was revoked, the ledger was put back to before that, and the loss was accepted. The token worked again. An independent check of operations had suspected it.

**Cause.** Revocations are only in the ledger, and no witness knows which entries were such.

**Fix.** The entry that accepts a loss revokes every token. See [the design](../../accepting-a-loss.md).

**Test.** The case, and `no_token_outlasts_entries_that_may_have_revoked_it`.
