# store/closed-tombstones-keep-cluster-key

**Showed.** What was left of [erasure-keeps-cluster-key](erasure-keeps-cluster-key.md). A batch was retracted under the rules of format 3, and the epoch of its tombstone was closed and not sealed. After the upgrade the ledger took its index for free of `cluster_by` values, while the tombstone still spelled one out.

**Cause.** The epoch's digest was taken over the plain values, and its manifest is made from the records, so they were left to go with the seal. But tombstones are no longer sealed. With the usual `epoch_batches` it takes some 12,000 retractions in one partition, and a stop between a closing and its seal.

**Fix.** Each replica of the ledger makes the manifests of such epochs, and keeps them in the same write that conceals their records. Such a manifest has hashes, and ends with what that takes from the digest.
It lies where that of a resealed epoch does, so a holder that lacks it already knows to ask for it. An index that was noted as concealed before this fix is gone through once more.

To seal the epoch after all would have made the erasure wait for the holders, and put tombstones back where [they can be lost](../ledger/give-up-revives-retracted.md).

**Test.** `an_erasure_waits_until_no_tombstone_of_format_3_spells_out_a_value` and `closed_tombstones_that_were_passed_over_are_concealed_and_keep_their_manifest`, in `ledger/src/storage/tests.rs`.

**Attack.** An independent check had 516628f close sixteen such epochs on three nodes, and seal none. It upgraded them directly, and by way of the code before this fix, which left the value in each index.
Within seconds no file of any folder had it. With all those manifests and one replica of the ledger deleted, every holder fetched them again, and the answers were right.

**Cost.** The ledger keeps those manifests until they expire. The note in the index gains a byte, and an index that has the former note is compacted once more.
