# store/late-commit-of-unreadable-copy

**Showed.** In a story. A copy could not be read for twenty minutes, and was then committed, as one of a long transaction may be. Its file had been deleted, though the copy was sound.

**Cause.** Ten minutes without a commit were taken to mean that none would come.

**Fix.** If an uncommitted copy fails and the disk refuses its bytes, its file stays until the ledger has fenced its attempt. A gateway fences every attempt that is over, committed or not, also when it is idle.
A sector that has not been read since the start gives no names, so there is no attempt to wait for. But a worker that starts has the ledger refuse all commits on the word of its earlier lives. Such a file stays until the shard knows every entry up to then.

**Test.** `doubts::an_unreadable_copy_stays_for_as_long_as_it_may_be_committed` and `doubts::a_copy_that_is_unread_since_the_start_stays_for_as_long_as_it_may_be_committed`, in the store's suite.

**Cost.** An erasure waits for a transaction that has staged such a copy.
