# overload/waiters-keep-an-advisory-lock-from-all

**Found by.** An independent check of overload.

**Showed.** Of a hundred sessions that wanted one lock for a moment, 96 timed out while nobody held it.

**Cause.** Each poll was a new request, which joined the ledger's queue and turned the others away until it was withdrawn.

**Fix.** A waiter keeps one request and its place. It watches its own replica, and asks again only in its turn. Waiters join only while the queue is under half full.

**Test.** `postgres::advisory_locks::a_crowd_of_waiters_gets_a_lock_in_turn` in `end_to_end`.

**Cost.** None.
