# Digests for trimmed batches

## The problem

Every copy of a batch is checked against a digest in the ledger. An [erasure](erasure.md) takes rows out, and the digest then matches nothing.
So replicas voted on such batches. Each fetched them all from both others, after every start. A copy that had been taken on one holder's word lost its vote, and a tie stopped the shard until an operator chose a side.
That was 906 lines, and it still let a wrong value into [answers](bugs/store/trimmed-batch-unproven.md) and [backups](bugs/store/backup-trusts-one-holder.md).

Trimmed batches are no rare case. Deleting one meter trims every batch of its producer: 4,320 for each day, and 3.7 million in 28 months.

## The options

Only the last was built. The figures of the others are arithmetic.

| option | cost of erasing one meter | verdict |
| --- | --- | --- |
| Commit each new digest to the ledger | About 22 B a batch, so 95 KB for each day and 80 MB for 28 months, through the log and onto every gateway | Sealing exists to keep such records out of the ledger. |
| Commit one root for each shard and round, over a list that the holders keep | 16 B in the ledger, and the 80 MB on each holder | The list needs pages, repair, and a way to be made again. Two replicas get the same root only if they have expired, lost and fetched the same batches, so one lacking batch would keep a whole shard's rows on disk. |
| A digest that is a sum over rows, from which the erased ones are subtracted | none | The difference is a hash of just the erased rows. It also changes every digest. |
| **Two replicas agree, and the digest stays with the batch** | Nothing in the ledger | Chosen. |

What voting lacked was not a record in the ledger. It was a digest that is made while the earlier rows can still vouch for it, and is **never taken anew from stored rows**. The old hashes were taken again at each fetch and rewrite, which is how a wrong value came to be vouched for.
Faults here are accidents, and an accident does not change rows and a 128-bit hash alike. The new digest takes in the ledger's, so it cannot pass for another batch's either.

## How it works

For each segment, a replica verifies the rows that a removal may touch, and works out the digest of what remains of each batch. A peer does the same from its own disk, and one hash of the whole outcome travels. Only then is the segment written anew, and it is verified against the agreed digests before it gets its name.
The outcome covers the batches that lose nothing too, so a replica that overlooks a row is found as well. No other compaction trims any more.

| the peers | the replica |
| --- | --- |
| one agrees | trims |
| all that hold a batch make something else of it | keeps its rows, warns, and tries again |
| none that answers holds a batch | plans it twice by itself, as a sole replica does |
| none answers | waits, and goes on flushing |

The third row avoids a deadlock. A peer that has finished the erasure takes no copy that is less clean, so it can never check the last copy of a batch.

Both plans must be of the same round. The peer therefore begins before the replica reads a row, and keeps the files that it had then. Asking afterwards would starve a slow replica whenever rounds come faster than it plans.

Scans note where each `DELETE` has rows, and erasures used to go by that. A plan does not, since it rests on one scan.

## Measured

Three nodes on one machine, with 4,320 batches of 100 rows, from which one meter is deleted. The bytes are the growth of `peer_sent_bytes_total` for repair, until 75 s after each event. Each side was run once.

| | voting (febcaf38) | agreed digests |
| --- | --- | --- |
| bytes between nodes for the erasure | 4,598,560 | 550 |
| the same after a restart of all nodes | 4,598,567 | 0 |
| one node's segments before | 628,534 | 626,710 |
| and after | 659,289 | 794,915 |

A partly erased batch takes 32 bytes more on disk, since a segment has its index twice. That is a fifth of these tiny batches, and would be about 1% of a batch of 2,000 rows. An emptied batch takes nothing more. The time of an erasure was not measured.

## What it does not do

- A digest says that rows are right, and not that they are the newest stage of their batch. The mark of each folder still keeps out files that have missed an erasure. Voting was a second guard there, which only folders of older formats needed, and the migration compares those.
- An operator's `readmit` on one replica, while others have the trimmed batches, is no longer outvoted. That replica's next erasure then never finds agreement.
- If no other holder is within reach, a replica no longer erases by itself. The erasure could not have been `done` then anyway.

## The tests that went

The stories of voting put forged copies into a store, and checked who outvoted whom. Their successors put in the same kinds of copy (a wrong value, more rows, fewer rows, none), and demand that it is refused with no peer within reach.
One kind has no successor: a whole batch that is stored as if it had been through the erasure. It matches the ledger's digest. Only format 3 could make that state, by [equal fingerprints](bugs/store/old-fingerprints-equal.md) or [parted histories](bugs/store/parted-before-the-upgrade.md).
