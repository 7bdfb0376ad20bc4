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

## Tests

`backup::increments` compares each incremental backup with one from scratch, through every kind of change, and counts its requests.

## Left

- A gap has no partition. If a `DELETE` without times is made and erased between two backups, every part is decoded once.
- A part with one expired row is written again. Late rows make that so for up to two days of parts at each step of a retention.
- Small files are never merged, and each backup lists all files twice and writes a manifest of them all.
