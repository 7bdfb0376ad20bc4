# No replica is whole on its own word

## The problem

[The feed skipped batches](bugs/owners/feed-skips-batches-after-parts.md), and the workers that it had misled said that they were whole. `healthy` believed them, so did `retire`, and so did the former holders that then deleted the last copies.
One line mended the feed. But a worker lists what it has been told, and any other fault between the ledger's records and that list would have lost rows in the same way. Only queries compared a count, and they can only fail.

Four things rest on a worker's list: the survey behind `healthy`, `retire` and the release of holders; a former holder's deletion of its copies; the shipping of a list of superseded rows; and the collection of fenced copies.
The last was on nobody's list. A worker that has skipped an entry takes its own durable copy of that batch for garbage.

## The options

| option | bytes at the full scale, by arithmetic | why not |
| --- | --- | --- |
| The survey carries each shard's count. | About 1 KB/s | It finds that something is missing, and neither what nor a wrong batch. Nothing else that rests on the list is surveyed. |
| The ledger's state keeps a running digest for each shard. | The same | Expiry takes batches away by buckets without reading them, so each bucket would need a digest too. Existing shards have none, which takes a pass over all manifests inside a rule. |
| Each page of the feed carries a digest of its span. | About 10 KB/s | It checks the feed and not the store, and cannot find the holes that are on the disks already. A second mechanism would be needed for those. |
| The worker sends its entries, as it does for [tails](../crates/ledger/src/tails.rs). | Twice the feed's | It needs no new message, but costs too much. |
| **The worker asks for a count and a digest of what has come since it last asked.** | About 40 KB/s: one call for each of 600 workers and each survey of 5 s | Chosen. |

## The design

- The ledger works a tally out from its records, by another reader than the feed's. The count is of the whole shard, and the digest is of the span's unsealed batches.
- Sealed batches are compared one by one with the worker's own manifests, whose digests are the ledger's. That takes no network. It is done after each start, and counts as checking the disk, so `healthy` waits for it and `serving` does not.
- Nothing is stored, so there is no format, and a start also checks the disk's lists against what the ledger has now.
- An audit is made only when something asks for it. An idle cluster makes none.
- On a difference the worker lists the ledger's entries, and the skipped ones become lacking like any others. A segment vouches for its whole span, so one with a hole is quarantined and serves only as a source of rows.
- A batch that only the worker lists is never deleted. The shard stays in `problems` until an operator empties that disk.

## What was nearly wrong

- **Filling a hole is not enough.** Rollups and the list of superseded rows have passed the batch by, and once the counts agree no query would notice. So the shard first answers for nothing beyond what is compared, then the ledger records a correction, which voids all of those, and only then are the entries taken in. A crash between any two steps leaves the hole to be found again.
- **A flush could undo the repair.** A segment that is being written takes the place of all loose batches in its span, so skipped entries wait for the compaction's lock.
- **The first draft forgot a difference.** It asked only about shards that had changed since the last comparison, so a count that differed passed at the next try. A shard that disagrees is now always asked about.
- **A strict audit would keep a far worker from ever being whole under load,** since the ledger's answer must fit into the survey's 300 ms. If it is late, an agreement of the last ten seconds stands for it. That never excuses what came before the partition's epoch, on which releases rest, nor a known difference, and fenced copies always wait.
- **Another history's batches would pass for skipped ones,** so the ledger's replica answers only if it has the timeline that the worker has seen.

## What it showed, and costs

With the feed's bug planted again, its case holds: three workers are retired in turn, and all 61 batches are there. `upgrades/skipped-batches-are-fetched` has release 0.6 skip batches, and they are fetched after `finalize`.
Audits take version 13, so until `finalize` a replica is whole on its own word, as it was. A fenced copy stays for one more round trip. A start reads every manifest and every segment's list once.
