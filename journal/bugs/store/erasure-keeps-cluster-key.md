# store/erasure-keeps-cluster-key

**Showed.** A table is clustered by a name, and that name's rows are deleted. `system.erasures` said `done`, and the name was spelled out in each node's ledger and in the rewritten segment.

**Cause.** Each batch's entry had its `cluster_by` values, and no erasure touched entries.

**Fix.** Records that never change no longer get the values.

- A batch's record, and so its tombstone, its manifest and the stores' lists, has a 32-bit hash of each value. Pruning compares hashes, and a clash only makes it read more.
- A shard's outline and a loss still spell the values out, for partial answers. The end of an erasure turns those into hashes that its removals may have matched.
- The log has the values in its commits. So every erasure of a table with `cluster_by` purges the log, where only a `DELETE` did.
- What 516628f wrote is converted. A worker rewrites its manifests at its start; each then ends with the difference that this makes to its epoch's digest, which is a sum. Each replica of the ledger rewrites its open records and compacts its whole index, once, when a table with `cluster_by` first has a removal. A store conceals the keys of each batch that it trims. `done` waits for all three.
- Where 516628f had finished an erasure, the upgrade conceals all the values in the table's outlines, and the audit those of the trimmed batches. Nothing waits for that.

Taking single values out of records and manifests at each erasure was the other design. It needs a new digest for each epoch that is touched, agreed through the ledger, at every round.

Some things stay. The hash lets somebody with the folder test a guess, as the batch's digest already does, and for a small number a search of all guesses is easy. The tombstones of an epoch that 516628f had closed and not yet sealed when it stopped were [mended later](closed-tombstones-keep-cluster-key.md). What [a clash of hashes](clashing-key-unnamed.md) did to the list in a partial answer is mended.

**Test.** `removals::once_an_erasure_is_done_no_folder_has_a_removed_value_of_any_column`, `upgrade::an_erasure_takes_a_cluster_by_value_out_of_all_that_format_3_has_written` and `upgrade::a_cluster_by_value_whose_rows_format_3_has_erased_goes_after_the_upgrade`, in `end_to_end`; the unit tests of `model/src/batch.rs`; and the case `store/erasure-keeps-cluster-key`.

**Cost.** After an erasure, a partial answer has `"cluster_by": null` for a partition in which it has concealed a value, and its gateways ask the workers for that partition's keys where they used to read them in the ledger. An erasure of retracted batches now also waits for every replica of the ledger. A record takes five bytes for each value, however short. The one compaction of the index needs room for a second copy of it.
