# writes/bad-formats-fail-after-the-commit

**Found by.** An independent check of writes through SQL.

**Showed.** `INSERT … RETURNING` with too many result formats failed with 08P01, and took effect.

**Cause.** The formats were checked as the rows were sent, after the commit.

**Fix.** They are checked before it. `CommitSent` is set before a commit goes to the ledger, and cleared by a refusal or once the client goes on. Each way by which an error leaves HTTP or a session reads it.

**Test.** `postgres::statements::formats_that_do_not_fit_fail_a_write_before_its_commit` in `end_to_end`.

**Cost.** None.
