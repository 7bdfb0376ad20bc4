# overload/advisory-lock-is-never-released

**Found by.** An independent check of overload.

**Showed.** A lock that was let go while its gateway reached no majority stayed taken for as long as the connection was open. commits/advisory-lock-outlives-its-transaction shows the same.

**Cause.** The release was tried for two seconds, and the lock of a living session is never broken.

**Fix.** A gateway repeats a release until it is confirmed. It also breaks any lock of its own sessions that it does not know of, which a request that was sent twice can leave.

**Test.** `postgres::advisory_locks::a_lock_that_is_let_go_in_an_outage_is_free_after_it` in `end_to_end`.

**Cost.** None.
