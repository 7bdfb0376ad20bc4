# A backup's work follows what is new

## The problem

A keyed table's part was two files, one with the rows that count and one with the superseded ones. Corrections strike all of history, so each backup
wrote every part again. Even to find a part unchanged, a worker decoded all its batches. That was also so for any table once it had seen a `DELETE`,
and each part cost a request and a listing of its batches in any case. `benchmarks/each-backup-is-a-full-one.py` shows the first two.

## What a file holds

| option | verdict |
| --- | --- |
| copies of segments, marks and the log | Compaction rewrites segments, so each row would be uploaded several times. The stored format would have to be restorable for ever, and only into the same partitions. |
| files of current rows, with deletion vectors beside them | A restore does not need the vectors, and DuckDB does not read them. |
| **one file with all versions, as they were saved** | No correction changes it. A restore saves the batches in their order, and so settles the corrections as it always has. |

Such files lie in `versions/`, and their names begin with `v`. So the documented pattern finds no file, where it would otherwise count superseded rows.
The former layout stays as `--current-rows`, and is what a cluster writes until it is finalized.

## What is looked at

The ledger already knows enough to say which batches cannot have changed since the last backup's snapshot: its waiting deletions, the gaps that it keeps of
retractions and erasures, the last rise of the watermark, the losses and the alterations. Each part's times are now in the manifest, and a part that
none of those meets is *untouched*. A worker only verifies its checksum. With `--trust-etags` nobody is asked about it, and a folder's files now have ETags too.

An [earlier shortcut](bugs/tools/backup-after-rollback.md) of this kind failed, since a cluster that goes back uses snapshots again. Timelines have come
since, and a backup whose snapshot the cluster has forgotten is never replaced.

A gap's times are used only if the time column is in the key, or is `NOT NULL` in a table without one. Gaps serve looks back, and so may leave out
rows without a time, or a version that never counted.

Reading every kept file is still the default, since [a trusted ETag has hidden damage](buckets.md).

## What it gains

Three nodes on five cores of a busy machine, under the live load, to a folder in memory. Old and new ran in turn.

| 19.5 million rows | before: MB written | CPU, s | now: MB written | CPU, s | elapsed, s |
| --- | --- | --- | --- | --- | --- |
| the first backup | 123 | 14.8, 13.7, 12.3 | 117 | 14.9, 13.1, 11.6 | 13.1, 12.7, 11.8 |
| after 1% more | 124 | 20.7, 22.1, 27.6 | 1.5 | 0.2, 0.3, 0.3 | 0.3, 0.4, 0.4 |
| nothing new, with `--trust-etags` | 0 | 7.9, 8.0, 7.8 | 0 | 0.0, 0.0, 0.0 | 0.1, 0.2, 0.2 |

| 2.2 million rows, once each | | | | | |
| --- | --- | --- | --- | --- | --- |
| the first backup | 13.5 | 1.2 | 13.0 | 1.5 | 1.5 |
| after 5% more | 14.2 | 1.6 | 0.8 | 0.1 | 0.2 |
| nothing new, with `--trust-etags` | 0 | 0.5 | 0 | 0.0 | 0.1 |

The bytes are the gain of the new files. The last row's is that of the untouched parts, since a keyed table's fingerprint still decodes every batch. No build had only one of the two.

## Tests

`backup::increments` compares each incremental backup with one from scratch, through every kind of change, and counts its requests.
One of its tests plants an error: it hides the touches, and the comparison then fails at the first retraction.

## Left

- A gap has no partition. If a `DELETE` without times is made and erased between two backups, every part is decoded once.
- A part with one expired row is written again. Late rows make that so for up to two days of parts at each step of a retention.
- Small files are never merged, and each backup lists all files twice and writes a manifest of them all.
  At the full scale those are 1.5 million files, so by arithmetic a backup to a bucket takes minutes however little is new.
