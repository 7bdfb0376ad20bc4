# overload/retried-write-gets-a-new-timeout

**Found by.** An independent check of overload.

**Showed.** An `UPDATE` that kept losing to a producer failed 3 s after its `statement_timeout`.

**Cause.** The statement, its implicit commit and its retry each took the whole timeout afresh.

**Fix.** A request has the instant at which it started. An implicit commit and its retries get what the write has left; the time until the client's Sync does not count.

**Test.** `statements::a_commit_has_only_the_time_that_its_statement_has_left` in `queries`.

**Cost.** None.
