# store/removal-before-the-stop-passes-for-remembered

**Open.** [Judging each store by its own loss](later-loss-vouches-for-earlier-store.md) was built, and does not reach this, since the removal comes before that loss too. To refuse all trimmed copies would end it, but would lose sound batches of every table that has had an erasure.
Not yet tried: to keep the witness's landmark with the rows that are set aside, and to bound the store by the snapshot at which that era ended in the ledger. An era that is forgotten altogether would need more.

**Showed.** In a story. The ledger goes back to before a `DELETE` and its erasure, serves on since no node that answers knows better, and takes a retraction. A loss is accepted, and the retraction is erased.
The replicas then take back from `set-aside` a batch without the deleted row, though the ledger counts it as whole. By reading, a store's mark could in the same way pass for the erasure of such a removal, and bring its rows back.

**Cause.** A store is judged by the snapshot at which its loss was accepted, and not by the one to which the ledger went back. A removal in between passes for one that the store knew.

**Fix.** None yet.

**Test.** `a_removal_by_a_ledger_that_has_yet_to_stop_does_not_vouch_for_a_forgotten_one`, in ingest's `set_aside.rs`, which is expected to fail.

**Cost.** None.
