# store/removal-before-the-stop-passes-for-remembered

**Showed.** In a story. The ledger goes back to before a `DELETE` and its erasure, serves on since no node that answers knows better, and takes a retraction. A loss is accepted, and the retraction is erased.
The replicas then took back from `set-aside` a batch without the deleted row, though the ledger counted it as whole. In a second story, a store's mark passed for the erasure of such a removal, and brought its row back.

**Cause.** A store was judged by the snapshot at which its loss was accepted, and not by the one to which the ledger went back. A removal in between passed for one that the store knew.

**Fix.** Before a shard stores rows or writes a mark under a new erasure, it records the last removal of that erasure and the ledger's era of it, in an empty file `era-E-N`. It keeps the highest of each era.
A ledger that has the same era has the same history, as far as both have followed it. That one bound limits what a store may have trimmed and what its mark vouches for. It takes the place of the `outlived-N` files.
A store with no such file has had only erasures from before the upgrade. Its bound is the last removal that the ledger lists from before its first era.

The witness's landmark would not have done, since its era is forgotten altogether if the leader has changed since the copy. Nor can the accepted loss record the bound, since the store that knows best may be away.

**Test.** `a_removal_by_a_ledger_that_has_yet_to_stop_does_not_vouch_for_a_forgotten_one` and `a_forgotten_mark_does_not_bring_back_what_a_ledger_erased_before_it_stopped`, in ingest's `set_aside.rs`.
`a_trimmed_batch_comes_back_though_its_erasure_was_in_an_era_that_is_forgotten` shows that sound ones still do. No story sets aside a store from before the upgrade.

**Cost.** One more sync of a shard's folder for each erasure, and one empty file for each era in which it has had one. The feed sends the list of eras with each change of the catalog or of removals.
A shard that had known only eras that were forgotten altogether gave no old batch, which has been [mended](forgotten-era-holds-old-batches.md).
