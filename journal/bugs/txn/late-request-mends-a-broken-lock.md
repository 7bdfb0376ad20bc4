# txn/late-request-mends-a-broken-lock

**Showed.** Only in reading, and then in a test of the rules. No run has met it.

**Cause.** A command may reach the log twice. If a lock was broken, a rival wrote, and a late copy of the request then took the lock again, its holder's commit passed as if the lock had never been broken. It could have overwritten that rival.

**Fix.** The ledger notes when it granted each lock, and a commit counts on one only if that was before its check.

**Test.** `a_late_copy_of_a_request_does_not_mend_a_broken_lock`.
