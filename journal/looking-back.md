# Looking back over years

A utility must repeat a bill as it stood. Four things stood in the way: any erasure ended every look back at its table, `as_of` took only a number, a wrong clock kept whole batches for years, and the ledger grew by 5.2 B a batch for ever.
Apart from the sizes at the end, the options below were weighed by reading and arithmetic, and only the chosen ones were built.

## Past an erasure

A worker reads the old snapshot, and leaves out all the rows that were removed through the erasure, whether or not its disk still has them. That is the old answer if none of those rows was both in the snapshot and wanted by the query. So the question is who can know that.

| who decides | why not, or why |
| --- | --- |
| the ledger, from the predicate's zone map | `WHERE meter = 7` spans all times and all batches, so the usual erasure would still bar everything |
| the `DELETE`, by adding `min(ts)` and `max(ts)` to its count | it gives no first snapshot, and `UPDATE` and `MERGE` find their rows in other ways |
| the worker, by its trimmed batches | it is not even asked once zone maps and key directories have forgotten the rows |
| the ledger, by reading its tombstones at each look back | exact, but a replacement a second is 2.6 million records a month |
| **the ledger, from what a replica finds just before the erasure** | built |

A replica scans for each deletion's rows, which the masks have mostly cached, and halves the span until it has their first snapshot. The controller waits for that for a 24th of `erase_within_ms` at most, and not at all for a silent partition. What is not found out is recorded as the predicate allows.
Retractions leave their gaps at once. A table keeps 512 gaps, and then joins the two neighbours whose hull adds the least area of snapshots by time. In a test of 5,000 steady removals that bars no query more than 100 removals away.

The gateway's check alone would be wrong: a worker may have heard of a later erasure, and would leave out rows that nobody has vouched for. So each task names the last erasure that the gateway has checked, and a worker that is further on refuses.

The list of superseded rows may have been rebuilt without the erased rows. It is still right at the old snapshot for each key that had no erased row then, since marks only relate rows of one key. So a keyed retraction's gap spans all its shard's `cluster_by` values, and all times unless the time is in the key.
The first version kept only the predicate's `cluster_by` values, so one erased meter barred every district. An independent check found that.

Rollups and earlier memos are not used past an erasure, so such a query scans. `verify` fetches every batch, so any gap of its snapshot bars it.

## Past an erased meter

The erased key must not be kept, so at first one erased meter barred every bill of its district. These options were weighed, and only the last was built.

| what a gap keeps | verdict |
| --- | --- |
| a hash of the key, or a Bloom filter | It names the meter to whoever tries all ids, [as a hash once did](bugs/store/erased-key-keeps-its-hash.md). With a few bits, some hundred erasures bar everybody again. |
| its partitions | That leaves 750,000 meters barred, and after a year of erasures all of them. |
| the keys that remain | That is the whole table, and must be kept up at each later erasure. |
| **the columns that the `DELETE` tested, and its range of times** | No value is kept. |

A test of `meter` alone takes all of a meter's rows or none. So one row of meter 8 that the `DELETE` had before it, and that is still there, shows that no erased row was meter 8's. The gateway looks for one with an ordinary lookup, and only after a query has been refused.
The erased meter has no such row, and neither has one that never was. Both get the same 410, so refusals are no oracle. For the same reason `meter <> 7` must stay refused.

Three things needed care.

- A row that came between a `DELETE`'s count and its commit was never tested. So a gap keeps that lag, and the survivor is sought before it.
- A keyed `DELETE` of few rows reaches the ledger as a list of meters and times. Its columns are taken from its `WHERE`, which costs one more planning.
- Joined with a retraction, a gap would lose its columns. Gaps are now joined only with their own kind.

A retraction, an unkeyed `UPDATE` of few rows and a `DELETE` with a subquery still bar all meters at their times. For the first, to know that a meter was not in the batch is to remember who was.
The times are up to 32 spans, and those within an hour are joined, so that single events cannot be read off.

This was first built by changing the layouts of predicates and gaps, which a rolling upgrade does not allow. Now the columns travel in a step of their own, and a gap's detail is stored after the state. A second list of gaps would have had to be kept in step with the first.
Two things had to change on the way. A commit may raise a listed deletion's snapshot, so the lag is counted from the statement's own. And a query that begins again after a later erasure forgets its survivors, since that erasure may have taken them.

A column that has got another type is a new column beside a hidden one. A look back is planned with the two swapped. Only a query is, since an `ALTER TABLE` in a session with `as_of` would otherwise store the swap.
At first the query of an `INSERT … SELECT` was swapped too. Its types then differed from the statement's, which took that for a rival's `ALTER` and tried again until its timeout. It gets a 400.

## A time

Each anchor of the ledger's time now also notes the snapshot that a linearizable read gave just before the voters' clocks were read. Anchors come every 40 s in place of 60, so that every minute has one. That is 790,000 notes a year, of about 35 B, in the index.

The ledger's own time cannot be moved by a wall clock, but stands still in an outage of all voters and stays behind until an operator sets it. "The first of February" would then be hours off, in silence. So the notes go by the wall clocks.
Those can be wrong too. Each note has the steady time beside it, and a minute that has notes of two steady times is refused. Clocks that were all wrong and never showed that time again cannot be noticed.

That made an idle ledger grow by 28 MB a year. To keep one note an hour would break the minute's precision, and to expire them would end looks back at tables that are kept for ever.
But while nothing changes, all the notes give the same answers. So the first is prolonged over the others, and only the newest eight stay, for clients that compare numbers. An idle day leaves one note.
One note for any length of idleness would hide from a reader that the clocks have shown a time twice. The first version never thinned a real cluster's notes, as each comes with a guard against revoked tokens; only the test on three voters showed that.

## Rows from the future

An independent check found that the first version confirmed rows which the watermark had passed on their way, without counting them as expired: 238 of 65,869. A commit with hidden rows now names the watermark's last rise.

Keyed tables already hid expired rows one by one, and `expiry = 'row'` gives unkeyed tables the same. Hiding frees no disk, since a batch is proven by its digest and so is rewritten only by the agreement of an erasure.
Trimming every batch that lies across the watermark would rewrite all segments under corrections, which touch all of history. So the ledger notes only the batches with a row that is over a day ahead, and eight times in a retention gives their partitions a deletion of all expired rows. It stops a day after the last such batch's other rows are gone.

## The ledger

| | B a batch | 28 months of the national target (4.1e11 batches) | ten years |
| --- | --- | --- | --- |
| timelines of all epochs | 5.2 | 2.1 TB | 9.2 TB |
| without fingerprints | 1.2 | 490 GB | 2.1 TB |

So no coding of single batches can reach 100 GB. A replica now keeps timelines for the newest four billion batches, which is 21 GB, and nothing changes for a cluster below that. An older epoch keeps its amounts by TTL bucket, and a look back into it works the timeline out from the manifest.
The price is in the limits: a partial answer so far back is refused, a TTL bucket with such epochs cannot be split, and a manifest that all holders have lost can be made again only if their lists give the same digest.

A shard's TTL buckets are a persistent map, so a tick no longer clones 3,650 of them.

### Measured

*This is about work that was [never released](unreleased-work.md).*

The folder's size says nothing at a reduced width, where it is mostly log and open records. So `GET /v1/cluster/ledger` adds up the index by kind, and the benchmark scales each kind by what it grows with.

`tallyfold bench --months 28 --collectors 100 --readings-a-day 6 --retention-hours 20500 --set detailed_batches=50000 --repeats 1` keeps all its batches, as the target does. It is one run.

| months | 14 | 21 | 28 | the target has |
| --- | --- | --- | --- | --- |
| a batch with a timeline, B | 4.66 | 4.62 | 4.67 | 4e9 |
| an older one, B | 0.086 | 0.090 | 0.088 | 4.04e11 |
| a meter's claim, B | 5.0 | 5.0 | 5.0 | 2.5e8 |
| all else of a partition, MB | 1.19 | 0.53 | 0.71 | 333 |
| **a gateway's ledger at the target, GB** | 54.9 | 56.3 | 55.6 | |

Those are live keys and values, without what the index has yet to compact, and without the log. An epoch spans about six weeks here and eight minutes at the target, so its outline is larger here. Producers that draw their seqs at random cost a block of identities for each batch, and would not fit.
