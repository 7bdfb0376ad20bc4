# commits/large-commit-is-starved-by-a-feed

**Found by.** An independent check of transactions under rivals and faults.

**Showed.** The `COMMIT` of a million wide keyed rows timed out beside a feed of other keys.

**Cause.** Reading the keys again took longer than the two seconds after which a lock is taken for a dead gateway's.

**Fix.** The lock is renewed while the check runs.

**Test.** `corrections::a_slow_check_keeps_its_lock` in `queries`.

**Cost.** Batches at the same times wait for that one check, which the commit's timeout bounds.
