# A large `UPDATE` redoes keys

**The problem.** An `UPDATE` of 1.7 million rows of a keyed table never ended beside corrections, since any one of them made it begin again. With corrections paused it held live batches for 23 s: its check read all its keys, and then read them all again under the lock.
A collector's batch carries corrections of any hour, so its times meet every lock. The lock must be short, however large the statement is.

## Finding what has changed

| option | cost | verdict |
| --- | --- | --- |
| Read the keys again, in lists of 65,536 with a digest each | all keys, each time | Kept for small writes and for a transaction's first check. A digest cannot say which key differs. |
| **Read the changes**: the rows saved since, those that each deletion matches, and those of each retracted batch | what others have changed at the statement's times | [Chosen](../crates/node/src/writes/touched.rs). Streams could already leave out the batches through a snapshot. |

Each round covers the time that the one before took, as in the live migration of a machine. The lock is asked for once a round takes under 100 ms, or is no longer a quarter quicker than the last.
A check that outlasts a second gives the lock up, and the next may take twice as long. So batches rarely wait for more than a second, and the statement still ends. Transactions of many keys use the same rounds after their first check.

## What is redone

The statement is planned again with its target bound to the touched rows. Every other table, and any other mention of the target, stays at the first snapshot. That is PostgreSQL's rule under `READ COMMITTED`. It [lost updates](bugs/record/redone-update-reads-its-own-stale-table.md), so a statement with a second mention of its target now begins again.

| option | why not |
| --- | --- |
| Run it at the newest snapshot, with a filter on the keys | Joined tables and subqueries would be read at several snapshots. |
| Also take in rows that have come to match since | It would chase the live load, and outgrow its lock. |

A statement of up to 1,024 keys that took under half a second still begins again, under its lock. So do one that sets keys or deletes, and a `MERGE` whose `ON` is not just the key that it inserts: what they do to one key may depend on another.
A `MERGE` that inserts also begins again if one of its keys is deleted, since only its whole source could say which row has lost its match.

## The stale rows

The first run's rows are staged in batches of 8 MiB, and a correction makes one row of such a batch wrong.

| option | why not |
| --- | --- |
| Stage the batch again for each stale row | By arithmetic, 20 corrections a second and 0.3 s for a batch never converge. |
| Write the corrected row back where the `WHERE` no longer holds | The copy would outlive the retraction of its batch, and a deleted key has nothing to write back. |
| A ledger step that voids rows of the commit's own batches | Every scan, replica and backup would have to know of it. |
| **Supersede it by a later batch where the key gets a new row, and otherwise stage its batch again, in eight pieces** | Chosen. The common case costs only the redone rows, and each restaging makes the next one cheaper. |

A stale row is also left out if the key's row was deleted or retracted, since an erasure must find no copy, and if the statement sets the version column, since the stale version might win.
Otherwise it stays as a superseded version. It shows only if somebody retracts the statement's later batch and not its earlier one.

## Figures

These are from `benchmarks/large-update-never-ends.py`, one run each of a release build, with 12 nodes on a busy machine. The earlier run had three cores and this one six. No checked answer was wrong.

| | before | after |
| --- | --- | --- |
| the `UPDATE` beside corrections | did not end in 90 s | 4.4 s |
| the same without them | 37 s | 4.4 s |
| the longest wait of a live batch | 23 s | 0.18 s |
| of a lookup; a dashboard, after the commit | | **3.2 s; 4.8 s** |

**The mark of 2 s for every request is missed.** All 1.7 million rows arrive in one snapshot, and no reader of their shards passes the resolver until it has marked the rows that they supersede.
That needs bulk rows to be resolved before their commit. Corrections that make the `WHERE` false were not measured at this size.

Four errors were planted: to overlook saved rows, to overlook removed ones, to leave no stale row out, and to let a later batch supersede whatever the versions are. The tests missed the last, and have one for it now. The simulation was tried on the third, and found it.
