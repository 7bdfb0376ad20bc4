# store/former-summaries-outlast-erasure

**Showed.** By reading, and then by a test: a shard had two folders, and the disk refused a deletion at the start. The summaries in the former folder were still there when an erasure was done.

**Cause.** They were deleted with one try at each start, and no erasure knows of any summaries but those of the newest folder.

**Fix.** What stays of them goes into the shard's trash, which upkeep empties and an erasure waits for.

**Test.** `erasure::the_summaries_of_a_former_folder_do_not_outlast_an_erasure`, in the store's suite.

**Cost.** None.

**Attack.** An independent check found by reading no way to make an erasure wait on a sound disk: summaries that are gone by then count as deleted.
While the disk refuses, the shard also flushes nothing, as with any trash. One relative: [late-summary-outlasts-erasure](late-summary-outlasts-erasure.md).
