# store/cut-off-replica-lets-copy-go

**Showed.** In a story, by an independent check. A copy could not be read for twenty minutes, in which its replica was cut off from the ledger and did not hear of its commit. The file was deleted, though the copy was sound.

**Cause.** A file whose reads were refused went after 300 tries if no batch was known to be lacking. The ledger had only to have been heard once in this life.

**Fix.** After those tries the ledger must be heard again, and the shard must know every entry through that page's snapshot. A page that ends early is not enough. An idle ledger sends a page every two seconds, so the file still goes.

**Test.** `doubts::an_unreadable_copy_stays_until_the_store_has_caught_up_with_the_ledger` and `doubts::an_unreadable_file_goes_once_an_idle_ledger_is_heard_again`, in the store's suite.

**Cost.** Such a file stays for as long as its replica is cut off or behind, and an erasure waits for it.

**Attack.** An independent check did not break it, in [stories with whole simulated nodes](late-commit-of-unreadable-copy.md). Workers with a bad sector were cut off from the voters for 13 minutes, from their start or later. Each kept its file meanwhile. A lone one then fetched the batch that had been committed without it, and let the file go.
