# overload/free-advisory-lock-is-called-taken

**Found by.** An independent check of overload.

**Showed.** Beyond 128 locks in the cluster, a try of a free key was false, and a wait lasted until its timeout. commits/free-advisory-lock-looks-taken shows the same.

**Cause.** The limit and "another holds it" were one answer.

**Fix.** The limit gives 53200, as a full lock table does in PostgreSQL. A try is false only while another session holds that key; behind mere requests it waits until they are granted or withdrawn.

**Test.** `postgres::advisory_locks::one_lock_too_many_is_an_error` in `end_to_end`.

**Cost.** None.
