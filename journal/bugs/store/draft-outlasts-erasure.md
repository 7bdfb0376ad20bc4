# store/draft-outlasts-erasure

**Showed.** A disk refused to sync the draft of a segment, and to delete it. It recovered, all rows were deleted, and `system.erasures` said done. The draft still had 20,000 of them.

**Cause.** A draft that could not be deleted was left to the next try, which has another name if a batch has come meanwhile, or to the next start.

**Fix.** It goes into the shard's trash, which upkeep empties and an erasure waits for.

**Test.** `erasure::a_draft_that_a_failing_disk_has_left_does_not_outlast_an_erasure`, in the store's suite.

**Cost.** None.

**Attack.** An independent check saw the test fail without the fix. The trash cannot take a later draft of the same name, since no span is chosen until it is empty. Parity and files that are being shipped are
covered already. One relative was not: [former-summaries-outlast-erasure](former-summaries-outlast-erasure.md).
