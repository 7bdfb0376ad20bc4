# repair/outage-replaces-a-whole-manifest

**Found by** an independent check of repair.

**Showed.** One site was down while a keyed table's epoch was sealed, and returned while the others were down for seconds. Batches with parts were then fetched in another order for good, and another order passed for a duplicate.

**Cause.** The manifest was made again from one store's list, although its holders were only silent. Stores keep no positions of parts. The returning holders then replaced their true manifests.

**Fix.** A manifest with another digest is made only once every worker has answered that it lacks the first. Any worker may be a former holder, and the ledger does not know which.

So if all holders have lost a manifest while any worker is down, their partition is not whole until that worker is started, on an empty disk if need be. A give-up has always needed the same.

**Test.** The case, and `sealing::no_poorer_manifest_is_made_while_a_holder_is_silent` in the ledger's `cluster`.
