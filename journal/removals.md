# Removing batches and rows

A wrong reading could never be corrected. Everything rested on batches that are only added: a snapshot was a prefix, a cache caught up by merging, and the ledger forgot old batches by sealing them.
A removal had to work on sealed batches, keep answers right from every cache, and not make the ledger grow again, although 1% of three billion batches may be replaced.

## Retractions

| option | why not |
| --- | --- |
| Change the batch's record | A sealed one is in a manifest, which is proved by a digest that never changes. `as_of` would be lost too. |
| A list in the catalog, as for [losses](sealing.md#giving-up) | Thirty million entries, and each would void every plan and result. |
| A negative batch, which is added | Counts and sums would work. Minima, distinct counts and quantiles cannot be subtracted. |
| **A tombstone in a second table of batches** | Chosen. |

Each table has a shadow, whose id differs in one bit, and whose "batches" are the tombstones of its own. They have the same identity, times and rows as their batches. So the code that counts, expires, seals and looks up
batches does the same for them, and a sealed tombstone costs the ledger what a sealed batch does. "Retracted once" is the rule "saved once", applied to the shadow.
A tombstone stays open until it is [erased](erasure.md), since workers learn of it only from the feed. At the full scale that is at most two thirds of a day's, or 600,000 records.

A replacement is one command with a commit and a tombstone. The tombstone has a hash of the new identity, so a retry can tell its own success from a rival's.

## `DELETE`

The first plan was to find the matching batches and replace each by a trimmed copy. That needs nothing new in a scan. But erasing one meter touches a batch in every half-hour of its history, and all of those would have to
be rewritten and committed in one command while new ones arrive. So the ledger records the predicate, and scans apply it to older batches until the erasure. The statement is then one small step of a transaction, however many rows it takes.

The price is a condition in scans of older rows for up to a day, and no stored totals for the tiles that it may match. The count in the reply is that of a query just before the commit.

## What is computed again

| what | after a removal |
| --- | --- |
| a result or a cached partial | Kept, unless the removal's times and `cluster_by` values meet its region. Then it is gathered again whole. |
| a rollup | Only the buckets of time that had such rows are folded again, and queries scan those meanwhile. A view without a bucket of time is rebuilt in that shard. |
| a key dictionary or directory | Nothing until the erasure. A key that is listed and has no rows only makes a shortcut less apt. |

A tombstone has its batch's times. A predicate such as `meter_id = 7` has none, so each shard [looks for its rows](../crates/query/src/worker/summaries/locate.rs) once, and those that have none keep all their summaries.

## What it costs

`tallyfold bench --scale small --seed 7 --phases everything`, one run of each, two at a time on a machine that had four times more work than cores. Every answer was recomputed, and none was wrong.

| 1% of the batches are replaced | KB/s between nodes | cores | the dashboards' worst p99 |
| --- | --- | --- | --- |
| none are | 207 | 1.79 | 171 ms |
| after a day | 206 | 1.84 | 155 ms |
| after two hours | 338 | 2.57 | 272 ms |
| after a day, with a round of erasure every 15 s | 357 | 2.10 | 139 ms |

A day-old batch lies just outside the dashboards' 24 hours, so no cache is touched, and the cost is within the noise: the queries' share alone differed by 5 KB/s between the first two runs.
**Inside the window a replacement is dear.** At one a second, the queries' bytes rise sevenfold and the dashboards miss their limit, since a cached partial is gathered again whole. Gathering only the touched buckets would mend that, and is not built.

A round of erasure cost about 2 MB, mostly since every producer's next batch has no base to lean on. That is eleven seconds of the usual traffic, three times a day.
