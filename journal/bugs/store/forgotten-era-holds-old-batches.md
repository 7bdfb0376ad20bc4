# store/forgotten-era-holds-old-batches

**Showed.** In a story, after [a fix](removal-before-the-stop-passes-for-remembered.md) had named it as a cost. A table has had an erasure. Under a later leader it has another, and then a worker gets the shard. The ledger goes back to before that leader, and the loss is accepted.
That worker had the last copies under `set-aside`, and gave back no batch from before the first erasure, not even a whole one. The only way on was to give those confirmed batches up.

**Cause.** A shard recorded only the era of each removal that it was told to erase. The ledger knew none of those, so nothing showed that the store had taken in the erasure which it remembers.

**Fix.** The file `era-E-N` also lists where each earlier era ended. So a ledger that has any of them knows how far it shares the store's history. An empty file, or one that cannot be read, counts by its name as before, and is written again when the shard next hears of its erasure.

**Attack.** At first era zero was among them. An independent check ran two histories on 516628f, of which one erased a row, and the other had its first erasure after the upgrade. The ledger of the first took the row back from the store of the second.
That is worse than a refusal, so era zero is no longer listed. A ledger from before the upgrade thus still gets no old batch from a store that knows only later erasures. See [what is open](parted-before-the-upgrade.md).
A second check read that change and ran `ledger/ledger-from-before-the-upgrade` again, and found nothing new.

**Test.** `old_batches_come_back_from_a_store_that_got_them_in_a_forgotten_era`, in ingest's `set_aside.rs`, and `a_later_erasure_does_not_vouch_for_one_from_before_the_upgrade`, in the ledger's `rules/eras.rs`.

**Cost.** That file takes about ten bytes for each leader that the ledger has had, and one more sync for each erasure. So it needs room on the disk, as the rows and the mark that follow it do. The reply to a fetch from `set-aside` grows as much.
