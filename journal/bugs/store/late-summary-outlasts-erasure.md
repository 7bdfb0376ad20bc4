# store/late-summary-outlasts-erasure

**Showed.** By reading, and then by a test: a summary was written after its shard had been deleted, and the disk refused to delete it again. It stayed, and no erasure knew of it.

**Cause.** A write looked only afterwards whether its shard was gone, and then tried once to clean up. A kill between the two left the file too.

**Fix.** A write looks first, under a shared lock. Whoever deletes a shard, or discards its summaries, first waits for the writes that have begun. So nothing is left to clean up.

**Test.** `erasure::a_summary_that_comes_after_its_shard_is_deleted_is_not_written`, in the store's suite. The wait itself has no test, since it takes two threads.

**Cost.** Such a deletion waits for the summaries that are being written.

**Attack.** An independent check found by reading no deadlock: a write takes no other lock and discards nothing, and no waiter holds a lock. A hung write holds up the deletions and discards of its own shard, but those summaries are out of use by then.
One relative: [summaries-escape-a-discard](summaries-escape-a-discard.md).
