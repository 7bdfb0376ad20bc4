# tests/ended-session-has-read-its-result

**Found by** a run of the README's test command in a fresh clone.

**Showed.** `a_session_that_is_ended_after_its_commit_is_not_told_of_a_failure` failed once, since its reply ended with 57P01.

**Cause.** By reading, the test was wrong. A session looks at its termination only when it has to wait, and the client begins to read as soon as the other connection has its answer. If the client keeps up, the session sends the whole result and its tag, and then rightly ends with 57P01. It was not reproduced.

**Fix.** The test now allows 57P01 only after the tag `INSERT 0 1500` and `ReadyForQuery`, as an independent check of it asked, and prints what it has heard. A commit that is called a failure still fails it.

**Test.** That test.
