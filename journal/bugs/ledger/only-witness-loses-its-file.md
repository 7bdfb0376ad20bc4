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

**An independent check** had every worker show its tails at each start, whatever its witness, and every few seconds while it ran: in the stories of `ingest`, the node's tests of give-ups, losses, removals,
erasure, transactions and the catalog, and parts of some seeds of the simulation. It also upgraded the folders of format 3, with and without their manifests. Of over 30,000 comparisons none went against a sound worker,
but for one story. There a worker was fed uncompared, since no holder gave its tail's manifest. The ledger then made manifests again from that worker's lists, where an epoch's snapshots and rows happened to fit,
and so listed six forgotten batches in place of its own, and found the sound holders to differ.

**Second fix.** Without a manifest, the tail is compared with the ledger's timelines, which keep the snapshot and the rows of every sealed batch. It differs if it has a batch that counts where the ledger has none
as large. That takes no holder and no waiting. `set_aside::the_only_witness_is_found_out_though_no_manifest_is_within_reach` and, in the ledger's suite,
`sealing::a_tail_without_a_manifest_is_compared_by_its_snapshots_and_rows` fail without it.

**Open.** If the whole tail is sealed, no holder gives its manifest within 5 s of the worker's start, and each of its batches fits the timeline, the worker is fed, and manifests may be made from its lists as above.
`sealing::a_tail_without_a_manifest_is_found_out_though_its_snapshots_and_rows_fit` is expected to fail.
A forgotten table or partition that the ledger does not give this worker is not compared either. It is never answered from, but is deleted as before unless another shard differs.

**Tried.** To hold back that one shard was built: it got no entries and so answered nobody, a file beside the witness had every shard compared again at the next start, and the ledger was asked every two seconds.
But a sound cluster then does not come back if a manifest [cannot be made again](old-manifest-unguessable.md). The folder `golden-3/shuffled` without its manifests, with all its batches sealed, counted its 15 rows.
After a restart without its witness it refused every query, and nothing but the lost manifest could have released it. That is worse than the bug, and was undone. To make no manifest while a holder is silent was weighed and not built:
one that is gone for good cannot be replaced without that manifest.
