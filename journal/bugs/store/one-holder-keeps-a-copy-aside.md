# store/one-holder-keeps-a-copy-aside

A new bug of the fix of [old-fingerprints-equal](old-fingerprints-equal.md), which was never released.

**Showed.** In a story, by an independent check. One holder has lost a row of a batch from before an erasure, and the two others have the right copy in stores that are set aside. Both passed over their own and took the short one.
So all three answered without the row, and the only copies that had it were in folders which an operator is told to delete.

**Cause.** One holder's count was enough to leave a copy in `set-aside`, although it takes two witnesses to outvote one.

**Fix.** A copy is left there only if the audit would give it up. Otherwise it is taken, and its batch is in dispute from before that, since it may as well have erased rows. During a dispute the log's audit asks for row counts too, and the copy of a disputed batch makes that audit due again.

**Test.** In `proofs.rs` of ingest's stories: `one_holder_that_has_lost_a_row_keeps_no_right_copy_from_being_taken_back`, `a_copy_that_is_taken_back_against_one_holder_is_not_answered_until_that_is_decided` and `a_dispute_does_not_end_because_its_copy_came_after_the_audit_of_the_log`.

**Cost.** None unless holders differ. Such a shard answers nobody until another holder agrees or two have outvoted it. If the batch is trimmed and each took it from its own store, an operator decides.
A copy that lands in the midst of a round of audits may be answered until the next round.

**Attack.** An independent check read it, and did not break it. The dispute is recorded before the copy is taken, and if that fails the copy is not taken.
