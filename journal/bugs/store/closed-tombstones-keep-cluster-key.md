# store/closed-tombstones-keep-cluster-key

**Open.** What is left of [erasure-keeps-cluster-key](erasure-keeps-cluster-key.md). Nothing is lost, and no answer is wrong. Such an epoch would have to be sealed after all, with its manifest kept in the ledger, and the erasure wait for that. This has not been built.

**Showed.** A batch was retracted under the rules of format 3, and the epoch of its tombstone was closed and not sealed. After the upgrade the ledger took its index for free of `cluster_by` values, while the tombstone still spelled one out.

**Cause.** The epoch's digest was taken over the plain values, and its manifest is made from the records, so they cannot be concealed. Tombstones are no longer sealed, so the records stay until they expire. With the usual `epoch_batches` it takes some 12,000 retractions in one partition, and a stop between a closing and its seal.

**Test.** `an_erasure_waits_until_no_tombstone_of_format_3_spells_out_a_value` in `ledger/src/storage/tests.rs`, which is expected to fail.
