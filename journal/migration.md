# One eager migration

## The problem

Commit febcaf38 converted older files lazily, so a folder could hold three formats at once, and some 45 source files knew about that.
Four wrong answers came from it, and no fix for them was possible while old files could still turn up at any time.
Four more changes of format were due. A lazy reader for each would have multiplied the cases.

## The ledger

After a crash the voters' logs differ, each has its checkpoint elsewhere, and none knows how far its log is committed.

| option | why not, or why |
| --- | --- |
| Each replica translates its checkpoint and its log, and Raft settles the rest. | It needs no protocol and waits for nobody, and was the first choice. But converting must then commute with applying, for every later change of format. It already did not: the new spans of `cluster_by` values depend on where a checkpoint lies. The running rules would also keep their mode for format 3, and no replica alone can give a sealed epoch a new digest. |
| Replay under a frozen copy of the old rules. | Exact, but that is some 4,000 lines for each release, with the model's types besides. |
| **One voter converts the best log under today's rules, and the others start empty.** | Chosen. Replicas cannot diverge, and the transfer is Raft's own. What remains is that each old command must get its old outcome. |

The rules of format 4 are today's. Those of format 3 were laxer in a dozen places, and `format3/rules.rs` amends each command until the outcome is the old one.
Two cases cannot be amended: a transaction that saved a batch under a taken identity, and a catalog over 64 MiB. They stop the migration, and no test covers them.

A wrong guess: the best log of *any* replica should win. A gateway without a vote may have it, and could never lead, so the empty voters would wait for good. Only voters are candidates.

Epochs were first to be restated by a new command of the ledger, which workers would send. Doing it before the converted ledger exists needs no command, and the running ledger never has an old epoch.
The price is that one node fetches every manifest in turn, and needs one holder of each partition.

## The stores

| option | why not, or why |
| --- | --- |
| Start each worker empty, and feed it from its old files like a repair. | The cluster would take all batches for lost meanwhile, and a store that is ahead of its ledger would go unnoticed. |
| Keep the coded units, and write only new indexes. | It runs at the speed of the disk, but ties the migration to the inside of both formats, and verifies nothing. It was not built. It is the next step if the time below is too long. |
| **Decode, verify and write every batch anew.** | Chosen. The store's formats were changed while this was written, and needed no conversion of their own. |

The first plan used a running `Store`. Its background tasks cannot be awaited, and it would have counted as fed before it had heard of any `DELETE`. `store/import.rs` writes one span at a time with nothing in the background.
The new store lists what the old one listed, not what the ledger does, so the usual comparison of tails still finds a ledger that has forgotten.

A test found that an old segment which takes the place of a store's only new one made the whole store look old, so that it was migrated again. A migrated store now has the file `shards/migrated`.

## Waiting

The node is started first, with its ledger and its store held back. So `/readyz`, tokens, TLS and `accept-loss` are the usual ones, and the other voters' inquiry can ask a migrating worker what it has seen.
A separate server for the time of the migration would have needed its own copy of each.

An absent voter takes the operator's word twice: once for the choice of the log, and once for the ledger's own wait after a restart.

## Figures

Clusters of the old binaries were killed under a load of saves, retractions, deletions, erasures and expiry, and started with an unoptimised build on a busy machine of 32 cores.
Every confirmed batch and removal was there, and a hundred retries each got their first snapshots.

| from | nodes | batches of 200 rows | `cluster up` took |
| --- | --- | --- | --- |
| febcaf38, with TLS | 7 | 850 | 3.7 s |
| 516628f | 4 | 628 | 4.0 s |

One node with 3,000,000 rows took 10.2 s, also unoptimised. They take 4.2 MB before and after. No release build was timed.

The case `migration-killed-at-any-step` held for kills at these changes to the disk.

| folder | changes, about | killed at |
| --- | --- | --- |
| 54f7501 | 157 | each |
| 516628f | 303 | every 5th |
| febcaf38, with files of 516628f | 309 | every 17th |
| febcaf38, four nodes | 627 | every 13th |

## Keeping earlier releases out

At first nothing did. The store's marker, which had done that, went with the old formats, and so did its test. Today's files seemed enough, since earlier releases refuse them.
But a node that waits for a voter has moved its old files aside and written no new ones. An independent check started febcaf38 on seven such folders. It took them for empty, confirmed new batches, and offered the old ones to be given up. After that neither release could open the cluster.

All three releases refuse a folder that has another name in `owner/` than their node's, before they read anything else. So a node now puts `a-release-of-format-5` there before its first other write.
A marker in the store would have missed gateways and voters without rows, and would have needed a file in an old format.

## One old file among new ones

The store at first refused it, as it refuses a later format. The same check put back one segment or log from before the upgrade, and the node then stopped at every start, though its peers had all the rows.
Such a file now counts as damaged, and its batches are fetched again.

## What is left

- A single old file that is put back among the ledger's new ones still stops that node, until the file or the replica's folder is moved away.
- A worker that migrates for longer than `replace_after_ms` counts as dead, and its partitions are copied to workers that have finished. That costs time only.
- An old file that is damaged beyond its parity on every holder is kept, but its pages are not patched from the other holders' copies, as the running store would.
- `Step::Delete` and `Step::DropPlainView`, the first anchor's care for old tables, and retries of Parquet with cut `INT96` times are still in the running system. The last is needed for as long as such a batch is retained.
