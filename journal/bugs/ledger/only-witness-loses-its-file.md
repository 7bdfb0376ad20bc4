# ledger/only-witness-loses-its-file

**Mended, but for one story that is open.** What was left of [forgotten-rows-outlast-accept-loss](forgotten-rows-outlast-accept-loss.md). It can only follow [only-witnesses-share-an-absent-site](only-witnesses-share-an-absent-site.md).

**Showed.** The ledger has forgotten batches unnoticed, and has given their snapshots out again. The only worker that saw them returns without its `witness`. The ledger did not stop, and fed that
worker. In a story of whole workers its store then gave a reader for the newest snapshot, with twenty forgotten batches in place of the ledger's twenty.

**Cause.** Nothing but the witness said which history a worker's rows are of, and a reader compares only the number of batches.

**Fix.** Before it takes its first page, a worker shows the ledger the *tail* of each shard that is beyond its witness: its newest 64 batches there, from the lists of its last segments and its log. The ledger
compares their snapshots, attempts and digests with its own, from the manifests if the whole tail is sealed, and leaves out what has expired or been given up. Histories that have parted never meet again, so
an equal tail vouches for all before it. If one differs, the worker stops with its witness unmoved and nothing deleted, and sets its rows aside at its next start. The ledger goes on: a fault in one worker's
lists must not stop a cluster.

**Test.** In the stories of `ingest`: `set_aside::the_only_witness_sets_its_rows_aside_though_it_returns_without_its_file`, which fails without the fix, and beside it two in which sound workers come back.
It replaces the expected failure in the ledger's suite, whose workers have no rows to compare.

**Cost.** A new message. At a start, one request for each shard that is beyond the witness, 32 at a time, and the reading of its last lists, but of no rows. Up to 5 s for a tail whose manifest is out of reach.

**Open.** If the whole tail is sealed, and no holder gives its manifest within 5 s of the worker's start, the worker is fed without a comparison.
`set_aside::the_only_witness_is_found_out_though_no_manifest_is_within_reach` is expected to fail. To wait for the manifest was weighed and not built: it would keep a sound worker from all its partitions
while the other holders of one are away, and for good if a manifest is lost. To hold back only that shard would need a mark on the disk, since the first page moves the witness on.
A forgotten table or partition that the ledger does not give this worker is not compared either. It is never answered from, but is deleted as before unless another shard differs.
