# ledger/only-witness-loses-its-file

**Mended, but for [epochs without fingerprints whose manifests are all lost](forgotten-before-fingerprints.md), and [a table whose id was dropped](forgotten-table-passes-for-dropped.md).** What was left of [forgotten-rows-outlast-accept-loss](forgotten-rows-outlast-accept-loss.md). It can only follow [only-witnesses-share-an-absent-site](only-witnesses-share-an-absent-site.md).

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

That left a sealed tail whose snapshots and rows all fitted. The epoch's digest cannot judge it: a worker's lists mostly end in the midst of an epoch, and a sound list lacks the digest once a batch has expired.

**Third fix.** A timeline ends with a fingerprint of each batch, 32 bits of a hash of its attempt and digest. A sealed tail differs if it has a batch that counts without such a fingerprint, or lacks one that surely counts.
That needs no manifest and no holder. A manifest is made again only from batches with their fingerprints.

An epoch that was closed before has none. Its manifest is asked of all holders at once, and the worker is not fed until one gives it, or each has said that it has none or is retiring.
Until then, too, the manifest is made again only from a list with the first digest.

**Fourth fix.** A worker deleted, uncompared, a shard that the ledger did not give it, though the ledger might have forgotten the table or the move. Now the tail of a partition that it does not hold is compared like any other.
A tail also differs if it has a batch of a table or partition that the ledger has never made, or one that is later than the partition's last change or, if the table is gone, the catalog's. The worker then sets its rows aside.
If the table's id has been given out again and dropped since, and the catalog has changed after the last batch, the shard looks just like that of a worker which was away during a `DROP`, and [is deleted](forgotten-table-passes-for-dropped.md).

**Test.** In the ledger's suite, `sealing::a_tail_without_a_manifest_is_found_out_though_its_snapshots_and_rows_fit`, which was the expected failure, and the three after it. For the older epochs, `tails::tests` in the ledger's own.

**Cost.** 4 bytes for each sealed batch on every replica of the ledger, where a steady producer cost 1.2 in all. This is by arithmetic: the long history was not measured again. Older timelines are read as they are, and no message has changed.
A worker that is beyond its witness, and whose newest batches of some shard lie in an older epoch whose manifest it lacks, serves none of its partitions while the holders that may have it are away.
Its log names one. To start that one, if need be on an empty disk, or to retire it, ends the wait.

**Tried.** To hold back that one shard was built: it got no entries and so answered nobody, a file beside the witness had every shard compared again at the next start, and the ledger was asked every two seconds.
But a sound cluster then does not come back if a manifest [cannot be made again](old-manifest-unguessable.md). The folder `golden-3/shuffled` without its manifests, with all its batches sealed, counted its 15 rows.
After a restart without its witness it refused every query, and nothing but the lost manifest could have released it. That is worse than the bug, and was undone.

**Attack.** An independent check of the third and fourth fixes found no false alarm. It had every worker show all its tails about three times a second, in the node's tests of the catalog, transactions, removals, erasure, losses and give-ups:
none of 39,000 comparisons differed. `set_aside::a_sound_worker_is_fed_with_what_is_left_of_a_shard_that_was_released_or_dropped` brings a worker back with half-deleted shards. Six processes were upgraded from the last version without
their witnesses and with one holder dead, with their manifests and without, and served within 4 s. The folders of format 3 still open. It narrowed [both](forgotten-before-fingerprints.md) [remainders](forgotten-table-passes-for-dropped.md).
By reading, the wait can still stop a cluster that used to serve, if a holder is dead, the other two have lost an older manifest, and neither has a list with its digest. With three workers `retire` is refused, so the dead one must be started on an empty disk.
