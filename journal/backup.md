# Backup and restore

A backup must be Parquet that other programs read, and yet bring back what Parquet has no place for: which batch each row came in, and which batches were removed.
Without that, a producer's replay after a restore counts its rows twice, or brings an erased customer back. [The document](../docs/backup.md) says what users see.

## Who leads

| option | against it |
| --- | --- |
| A job in the ledger, as in CockroachDB | New ledger records, a scheduler, and secrets that are stored. |
| The command fetches every batch and writes the files | Every row crosses the network twice, through one process. |
| **The command leads, and workers write one part for each request** | The command must keep running. A folder must be shared. |

A restore goes the other way: the command reads the files and saves ordinary batches. The rows must be placed and copied anew anyhow, and the path of a batch already has
backpressure, retries and deltas. One process decodes all rows, which is the limit on its speed.

## What has changed

The first idea was to list the removals since the last backup. It fails, because the ledger forgets a `DELETE` once it is erased: its predicate may be the very value to forget.
But batches never change and rows are only ever removed, so the *count* of the rows that are left seemed enough. It is not, [once a cluster has gone back](bugs/tools/backup-after-rollback.md).
A hash of the batches' digests, and of the rows that are left, is in each file's name. So there is no file of progress, and resuming is the same code as an incremental backup.

Identities are in each file's footer. In files of their own they would be read by `**/*.parquet`, and as columns they would change `SELECT *`.

## A batch that has lost rows

Its replay has all the rows, and its copy only some. Both are checked against one digest in the ledger.

| option | against it |
| --- | --- |
| Save the remains under their own digest | The replay gets a 409, and the producer stops. |
| Save an empty batch under the identity, and the remains under another | Retracting the batch later would leave its rows. |
| A second digest in every record | Every batch pays, and manifests need a new format. |
| **A digest made of seven bytes of each hash, and a mark** | Such a batch is checked by 56 bits, and does not travel as a delta. |

## Erasure overtook the backup

A round of erasure makes every earlier snapshot unreadable. The first version then went on with a newer snapshot, up to ten times, on the guess that each try is shorter than the last.
[The test under load](../crates/tallyfold/tests/backup/test_under_load.py) proved that wrong (`SEED=2 SECONDS_OF_LOAD=60`): with steady removals and a round every three seconds, all ten were overtaken.

Keeping the rows for the backup's sake and calling them erased would be a lie, and taking each part at its own snapshot would lose replaced batches. So one of the two must wait.
The first try holds nothing, and keeps erasure on time in the usual case. Once it is overtaken, the command holds back the next round by a lease of five seconds, which lapses if it is killed.

## What is deleted or overwritten

| what | on which evidence |
| --- | --- |
| the manifest | It is of this cluster, of no later snapshot, and the very one that the backup began from. Every file of the new one is there, and was written or read whole by this run. |
| a part that is not listed | It is named as a part, was there before the new manifest, and that manifest is in place. [No later backup adopts it](bugs/tools/backup-two-at-once.md). |
| a half-written part, `NAME#1` | The same. It was never listed. |
| a damaged part | Only a file with the checksum that its name promises takes its place. |
| a table `restoring_…` | Its name has this manifest's checksum, and its declaration is unfinished, so it has no row. |

## Speed

`crates/tallyfold/tests/backup/run target/release/tallyfold speed`: 20 million readings on six nodes, to a folder in memory, and restored into three nodes.
The machine's 24 cores had over 100 other busy threads, and workers encode at a low priority, so these times are upper bounds.

| | seconds | written |
| --- | --- | --- |
| `tallyfold load`, for comparison | 17.0 | |
| first backup | 15.1 | 6 files, 77 MiB |
| nothing new | 0.05 | nothing |
| 1% more rows | 0.6 | 2 files, 0.8 MiB |
| one row deleted | 7.1 | 1 file, 16 MiB |
| restore | 8.4 | |

## Left

Small files from frequent backups are never merged. Each backup reads every file that it keeps, which the times above do not include.
