# A batch in several partitions

**The problem.** With [owners](claims.md), one batch may have rows for several partitions. It must still be one batch: saved whole or not at all, a duplicate when it is sent again, a conflict with other rows, and fetched as it was sent.
Everything in the store, from repair to erasure, knows only batches that lie in one shard and hash to their digest.

## What a part is

| option | |
| --- | --- |
| One record for the batch, beside the shards' | It could never be sealed into a shard's manifest, so the ledger would grow with history. |
| Digests of the parts that add up to the batch's | A retry could be compared only after finding all parts, and not at all once one has expired or been given up. |
| A hidden column with each row's position | Every reader, codec and digest would have to know of it. |
| **An ordinary batch, whose record in the ledger also has the whole's digest, its count of rows and the part's positions** | The store is unchanged. Any one part settles a retry. |

Positions are coded as runs, so a collector's batch less one meter takes a few bytes. They are in the ledger and the manifests, and not in the feed.
The parts have consecutive attempts and one command commits them, so two batches have the same order in every partition. A part with under half of the rows is not sent as a delta, which would spoil the base of the next batch.

The positions also say which rows no surviving part has. That is how a retry after a give-up saves only those. Rows that are too old are dropped before the split, and are simply in no part.

## Erasure

The first version lost the order between parts once an erasure had trimmed one, because nothing said which rows were gone. The ledger cannot say, since sealed records never change.
So in a keyed table a [trimmed batch's digest](../crates/store/src/batch_copy.rs) has the positions of what remains, on which the replicas agree with the rest of it. Other tables pay one byte for each trimmed batch.

## Backups

Each shard's worker writes its own parts, with the rows that count in one file and the superseded ones in another. The footers have each part's place in the ledger's order and its positions.
A restore [merges](../crates/backup/src/merge.rs) those runs back into batches, and saves them like any others, so the new cluster may have any size and other owners.

The order decides the winners, and one batch a tick would be far too slow. So up to 256 batches or 8 MB are copied at once, and committed by one transaction, which keeps their order.

## Left as it is

- A manifest that all its holders have lost is made again from the stores, which do not know of parts. Each of its parts then passes for a whole batch, and a replay may get a 409.
- If a part of a retracted batch was given up, and all its other parts have expired, nothing remembers the batch. A retry then saves what is young enough, as it would for any expired batch.
