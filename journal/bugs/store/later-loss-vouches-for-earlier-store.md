# store/later-loss-vouches-for-earlier-store

**Showed.** By reading [an earlier fix](forgotten-erasure-passes-for-remembered.md), and then in a story. A store was set aside with a batch that a forgotten erasure had trimmed, and was kept. The ledger took a retraction, and a second loss was accepted.
The replicas then took the batch back without its deleted row, though the ledger counted it as whole.

**Cause.** Every store that was set aside was judged by the last accepted loss. So a removal between two losses passed for one that the older store shared with the ledger.

**Fix.** A shard that has had an erasure records the last accepted loss that it has heard of, in an empty file `outlived-N`, before it stores rows or writes a mark. Once set aside, it is judged by the next loss after that one.
If it has no such file, or the ledger does not list that loss, it is judged by the table's first. That bounds both what it may have trimmed and what its mark vouches for.

To judge all stores by the first loss would have needed no file. But after a second loss, no batch that was trimmed since the first would come back.

**Test.** `a_removal_between_two_losses_does_not_vouch_for_what_the_first_has_set_aside`, in ingest's `set_aside.rs`. `a_batch_that_was_trimmed_between_two_losses_comes_back` shows that sound ones still do. No story shows the return of an erased row.

**Cost.** For each accepted loss, one sync of the folder of each shard that has had an erasure, which keeps one more empty file. One more snapshot in the reply to a fetch from `set-aside`.

**Since.** That did not reach [a removal that the ledger took before it stopped](removal-before-the-stop-passes-for-remembered.md). The fix of that has taken the place of this one, and the tests stay.
