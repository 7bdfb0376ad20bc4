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

## No erasure waits for a later one

*This was measured on [unreleased work](unreleased-work.md). Its six steps are back, but the goal and the ended searches are in the leader's memory, which changes no stored format. The fence around slow attempts is back under version 11.*

Every history with a short `erase_within_ms` broke P32. We suspected one place, the purge of vacated keys. Reading the whole way of a round showed one mistake in six places: a step followed the newest goal, or answered "nothing" while any later work was pending.

Two stories retract a batch every 0.2 s or so, from one keyed table or from eight in turn, under an `erase_within` of 3 s on a paused clock. Each old behaviour was put back by itself, in one run. A run was ended once a removal had waited 14 s.

| put back | what is done now | longest wait, one table | eight |
| --- | --- | --- | --- |
| nothing | | 12.8 s | 9.1 s |
| Each finished round moved the goal of the confirmation. | The oldest rounds are confirmed by themselves, and then all that have finished meanwhile. | over 14 | over 14 |
| Any search for absent keys held it up. | Only one that those rounds have called for. | over 14 | over 14 |
| The log was erased only through the newest goal of all tables. | Each sweep erases what the last one's checkpoint covers, so it needs no goal of its own. | over 14 | over 14 |
| A pending purge of any table's keys hid all progress. | A replica says how far it has purged that table's. | 13.9 | over 14 |
| So did any dictionary that awaited its rewriting. | It says after which erasure that one was begun. | over 14 | 9.8 |
| So did any garbage in a shard's log. | A shard remembers its mark of when it was last tidy. | 12.7 | 8.8 |

These stories leave no garbage, so the last row has a story of its own, which fails with it. The stories allow those 14 s, where the history check allows 18.
What remains is the pace of the chores: two sweeps of 2 s for each confirmation, and a removal may need two. Faster sweeps would purge entries that a lagging gateway still needs, and so send it the whole ledger.

Two simpler designs fell to arguments. To begin no round until the last is confirmed lets one dead member stop all erasing. To have the leader remember each node's best answer forgets that the node may have restarted on an old disk.

**Other tables' chores.** Searches for absent keys ran one after another, and may take half an hour each. They and the steps of erasures now have a task for each table. No test shows that by itself.

**The half minute.** A fence was a low-water mark. So one attempt that was slow to end kept all later garbage of its gateway, and an erasure waits for garbage. That could be a lease, for up to 30 s, or the fold of another table.
During an erasure the fence now passes over such attempts by name. Later garbage then goes within 8 s in a story, and without the change it does not.
That this was the cause in seed 860238 is not proven: on processes, erasures took 5.9 to 9.8 s after drops under saves, kills and pauses, even before this change. An erasure still waits up to 30 s for garbage in the very lease that has a slow attempt.
To end that lease sooner would keep a large batch on a slow link from ever committing while an erasure is stuck.
