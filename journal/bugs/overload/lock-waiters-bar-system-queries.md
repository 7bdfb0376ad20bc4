# overload/lock-waiters-bar-system-queries

**Found by.** An independent check.

**Showed.** While 300 sessions waited for an advisory lock, every query about the system got a 429, so nobody could end its holder.

**Cause.** Each waiter kept one of the 288 permits for such queries.

**Fix.** A statement gives its permit back before it waits, unless it holds many rows.

**Test.** `postgres::operator::the_holder_of_a_lock_can_be_ended_however_many_wait_for_it` in `end_to_end`.

**Cost.** None.
