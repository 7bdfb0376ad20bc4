# store/erasure-keeps-cluster-key

**Open.** Nothing has been changed; two designs were worked through. Storing only hashes of the values would leave the records that exist, and would take the values out of the outlines by which partial answers and losses say what is missing. Taking a value out of the records is sound, and costs no pruning if workers report which values no row has any more. But it must reach the ledger's index and the old files of its tree, its log, each shard's extent, tombstones, losses, every sealed manifest and the store's listings, and `done` must wait for all of those. The ledger's replay rests on records that never change, so that is a change of its own.

**Showed.** A table is clustered by a name, and that name's rows are deleted. `system.erasures` says `done`, and the name is spelled out in each node's ledger and in the rewritten segment.

**Cause.** Each batch's entry has its `cluster_by` values, and no erasure touches entries.

**Fix.** None yet.

**Test.** The case `store/erasure-keeps-cluster-key`, which is expected to fail.

**Cost.** None.
