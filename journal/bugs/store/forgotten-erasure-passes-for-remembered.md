# store/forgotten-erasure-passes-for-remembered

**Showed.** In an independent check of [the take-back of rows that were set aside](rows-set-aside-off-the-replicas.md). The ledger had forgotten a `DELETE` and its erasure, and the loss was accepted.
The replicas then took back a batch without the deleted rows, though the ledger counted it as whole, and named it in no loss.

**Cause.** A trimmed copy has no digest, so it was taken if the mark of its store was no later than the ledger's erasure and the accepted loss. That failed in two ways.

- The mark is written when an erasure ends. A store that was stopped midway had trimmed rows under the mark of an earlier erasure, which the ledger remembered.
- A loss is accepted some entries after the last that is remembered. The snapshot of a forgotten removal could lie in between, and then any later erasure vouched for it.

**Fix.** Before a shard stores any rows under a new erasure, it makes an empty file `erasing-N`. A trimmed copy is taken back only if the ledger still lists a removal from before the loss that is no earlier than that, and has ordered its erasure.

To refuse all trimmed copies would have needed no file. But every worker may have set its rows aside, and then any table that ever had an erasure would lose its trimmed batches.

**Test.** `a_batch_that_an_unfinished_and_forgotten_erasure_has_trimmed_is_not_taken_back` and `a_later_erasure_does_not_vouch_for_a_forgotten_one`. The first goes on to give that batch up. Two stories beside them show that what a remembered removal has trimmed still comes back. `erasure::no_fault_during_an_erasure_leaves_a_trimmed_batch_without_a_notice`, in the suite of the store, tries a power loss, a kill and a failed write at each step, and full disks.

**Cost.** One empty file in the folder of a shard that has had an erasure, and one sync of that folder for each erasure, for which a save may wait.
A store in which a forgotten erasure had begun gives only whole batches, as one in which it had ended did already. So may one whose erasure of a retraction was unfinished, once a removal from after the loss is being erased.

**Since.** The accepted loss was too late a bound, [after a second loss](later-loss-vouches-for-earlier-store.md) and [for a removal that the ledger took before it stopped](removal-before-the-stop-passes-for-remembered.md). A store is now judged by the eras of its erasures.
