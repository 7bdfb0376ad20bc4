# commits/cancelled-with-is-not-in-doubt

**Found by.** An independent check of transactions under rivals and faults.

**Showed.** A cancelled `WITH … INSERT` over HTTP got `cancelled`, and took effect.

**Cause.** Whether a statement may have changed something was guessed from its first word.

**Fix.** `CommitSent` is set before a commit goes to the ledger, and cleared by a refusal or once the client goes on. Each way by which an error leaves HTTP or a session reads it. A write that is stopped before its commit now gets `cancelled`.

**Test.** `statements::a_cancelled_write_is_in_doubt_once_its_commit_is_sent` in `queries`.

**Cost.** None.
