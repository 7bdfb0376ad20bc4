# writes/terminated-commit-is-not-in-doubt

**Found by.** An independent check of writes through SQL.

**Showed.** An `INSERT` whose session was terminated failed with 57P01, and took effect.

**Cause.** Only an interruption inside the commit's own call became 08007.

**Fix.** `CommitSent` is set before a commit goes to the ledger, and cleared by a refusal or once the client goes on. Each way by which an error leaves HTTP or a session reads it.

**Test.** `postgres::statements::a_session_that_is_ended_after_its_commit_is_not_told_of_a_failure` in `end_to_end`.

**Cost.** None.
