# Erasing removed rows

A [removal](removals.md) hides rows at once. Erasure takes them off every disk, and lets the ledger forget the `WHERE`, which often has the very value that was to go.

## The problem

Until now every replica of a batch had the same rows for ever. Repair, shipping and the ledger's digest all rest on that. Erasure ends it: replicas rewrite their files at different times,
one may be away for a week, and one may come back on last month's disk after the ledger has forgotten what was removed.

## The options

| option | why not |
| --- | --- |
| Leave it to compaction | Old segments are never merged again, so nothing would bound the time. |
| Keep every predicate for ever, and filter whatever arrives | The simplest for repair. But the erased name stays in the ledger, which also grows with history. |
| Commit each trimmed batch as a new one, with a new digest | One `DELETE` of a meter touches a batch in every half-hour of its history, and all of those would have to be unsealed. |
| A mark in each segment | A clean segment would have to be rewritten only to get its mark. |
| **A mark for each shard's folder** | Chosen. |

A batch that loses rows stays in its segment's list, so replicas still count the same batches. A file's name says through which snapshot the folder is clean.
The ledger forgets a removal only when every worker has that mark, and from then on nothing less clean may enter: each request for rows carries the asker's state, and a holder that does not suit it gives nothing.
A folder whose mark is below what the ledger has forgotten cannot be mended, and fetches its old batches again.

The price is that a trimmed batch no longer hashes to its digest, and that one absent member keeps the ledger from forgetting. The others go on erasing.
The first of those led to voting among the replicas, until each trimmed batch got [a digest of its own](trimmed-digests.md).

## Rounds

Each round reads the segments that a removal may touch, and rewrites those that it does. So rounds are few: one begins a third of `erase_within_ms` after the first removal that it takes, and a removal that just
misses it waits for the next. That is three rounds a day by default. A round begins early if a quarter of the ledger's room for deletions is taken, so that a burst of them is slowed by the workers' pace and not by the clock.

## Where else the rows were

- **The store's log**, with the copies of attempts that failed. A pass waits until those are fenced, and then rewrites the log.
- **The bases of deltas**, which are dictionaries of a producer's series. They are forgotten, and so are the chains that could bring them back.
- **Key dictionaries.** A key that is listed and has no rows is harmless to answers, so they keep it until the erasure, and then read the touched slots again.
- **The ledger's own log**, which has each `DELETE`. It is purged and rewritten, and `done` waits for that too.
- **The ledger's records**, which had each batch's `cluster_by` values. They then had [only hashes](bugs/store/erasure-keeps-cluster-key.md), and now have [nothing of them](bugs/store/erased-key-keeps-its-hash.md).
- Spill files go with their query.

## What went wrong

The first 24 seeds of the simulation kept every promise about answers, and six never finished erasing.

- A worker that had never written a file of bases failed to delete it, and tried again for ever.
- A failed attempt's copy stays until its fence is raised, which a worker's lease held back for up to two minutes. Garbage had never been in a hurry. While an erasure runs, leases now end sooner and fences rise every ten seconds.
- The audit itself expected `done` while a member was dead for good, whose disk still had the rows. It now retires that member first, as an operator must.

**The mark was first an empty file**, which vouched for whatever stood beside it. The independent check copied an old backup over a live folder, as `cp`, `tar` and `rsync` do, and 27 removed rows were back for good in 177 answers.
Our own tests had only ever replaced a folder whole. The mark now lists a fingerprint of each older segment, and a new one is added before it gets its name. Beside any other segment the mark is void, and the folder counts as an old disk.
