# The record since becfa041

Someone who wrote none of the code recorded what clients sent and got while nodes failed, and judged that by [the promises](../../docs/guarantees.md).
No run lost a row or gave a wrong answer. **One broke P6 and P40**, by a refusal amid an upgrade, which is open.
The machine had 32 cores at a load of 40 to 260, so a history had only 3 to 9 faults besides the restarts of an upgrade. The last six runs shared six cores.

## What is promised anew

No numbered promise was reworded. The documents add these:

| promise | judged by |
| --- | --- |
| A read takes the snapshot before its tick's entry, and is as fresh as before (P2, P25). | the histories, and "voters", which changes gateways at each request and freezes leaders |
| A lookup of one partition is a point query (P17). | the same, and `keys.py` |
| A replica that is far behind fetches a near one's files, and the log stays within its budget (P43). | "voters" and `gateway-catches-up.py`; see (3). The log's size was not measured. |
| Corrections are resolved before their commit, small parts go ahead, and a new replica takes a peer's marks (P61, P62). | `_main_job.py`, `keys.py`, the histories. Only answers were judged, not whether marks were shipped. |
| `ALTER TABLE` writes no row, and older rows are filled on reading (P40, D14). | the histories and "fills"; see (1) |
| A backup writes only what is new, earlier ones stay for a week, and workers share a restore (P53, P54). | the histories, `keys.py` |
| Security barriers, Kafka's envelopes, gap filling, retraction after a very large `UPDATE`, and all promises of speed | not judged |

## The runs

Two recorders were written for this check, and are not in the tree.

- **"Voters"** has six gateways, millions of arriving meters and six that are corrected all the time. Each lookup must be exact at its snapshot, and no older than any earlier reply. A voter returns with an empty, stale or old disk while its lender, the leader or itself is killed or frozen. It caught a planted wrong sum and a planted stale snapshot in each run.
- **"Fills"** is `keys.py` with a step that retypes a column, with or without `USING`, or replaces it by one with a default.

A † marks the slower build of the tests.

| check | commit | seed | requests | faults | outcome |
| --- | --- | --- | --- | --- | --- |
| `history.py`, 180 s | `50f0a7b0` | 663001 | 15,514 | 9 | nothing broke |
| `--secure`, 150 s | `50f0a7b0` | 663003 | 17,922 | 9 | nothing broke |
| faults of leaders, links and disks | `50f0a7b0` | 663004 | 9,787 | 6 | nothing broke |
| two regions | `50f0a7b0` | 663007 | 8,293 | 3 | nothing broke |
| power losses and empty disks | `50f0a7b0` | 663009 | 8,704 | 3 | nothing broke |
| `--upgrade-to --real-release` | `bb7305f1` to `50f0a7b0` | 663005 | 18,757 | 21 | nothing broke |
| `history.py`, 100 s | `e1de9f80`† | 663012 | 10,135 | 7 | nothing broke |
| `--upgrade-to --real-release` | `bb7305f1` to `e1de9f80` | 663014 | 16,934 | 18 | **P6 and P40 broke** (1) |
| `_main_job.py` | `50f0a7b0` | 663011 | 5,853 | 13 | holds, with a warning (2) |
| the same | `e1de9f80`† | 663012 | 8,563 | 13 | holds |
| the same | `e1de9f80` | 663013 | 8,228 | 11 | holds |
| `keys.py`, before its mend | `becfa041` | 662062 | 2,155 answers | | **one differs** (4) |
| the same steps and more, after it | `becfa041` | 662062 | 2,965 answers | | none differs |
| `keys.py`, `meter_time` | `50f0a7b0` | 663022 | 798 answers | | none differs |
| `meter_time` | `e1de9f80`† | 663023 | 2,222 answers | | none differs |
| `text_key`, `clustered_key`, `meter_only` | `e1de9f80` | 663024 to 663026 | 4,762 answers | | none differs |
| fills, `no_version` | a draft of `a534dd90`† | 663051 | 1,162 answers | | none differs |
| fills, `meter_time`, `no_version`, `no_key` | `e1de9f80`† | 663052 to 663054 | 4,359 answers | 31 fills | none differs |
| `bench --faults` | `50f0a7b0` | 663041 | over 21,979 | 28 | holds |
| the same | `d22d0f0d` | 663043 | over 22,449 | 28 | holds |
| `bench --differential 120`, with the unmended judge | `50f0a7b0` | 662052 | 23,778 answers | 15 | holds; see (5) |
| the same, with the mended one | `e1de9f80` | 663042 | 19,473 answers | 15 | holds |
| voters, empty and stale disks | `50f0a7b0` | 663031 | 15,098 | 32 | holds, but no files were fetched (3) |
| the same | `e1de9f80` | 663032 | 16,660 | 36 | the same |
| voters, longer absences | `e1de9f80` | 663033 | 11,684 | 15 | holds; the log still sufficed |
| voters, one old disk again and again | `d22d0f0d` | 663034 | 21,133 | 45 | holds; files were fetched 14 times, and once the lender was dead (6) |
| `gateway-catches-up.py` | `e1de9f80` | | 20 million keys | 1 | holds; 167 MiB of files took 0.75 s |

## The finds

1. **[An `ALTER TABLE` waits for `finalize`.](../bugs/lineage/alter-waits-for-finalize.md)** Release 0.5 adds a column with a default and changes a type. An upgraded gateway refuses both until the upgrade is finalized, as the changelog says. All five refusals came before that, and nothing else broke in that run. The judge is unchanged, and the bug is open.
2. **"The list of superseded rows is damaged" is traced, and was a false alarm.** The node had had no fault. It had been released from that partition 137 ms before, and the shard's folder was deleted under a read, which failed as `unavailable`. The first guess, a page that does not decode, was wrong. `04de15cc` mends it, without a test that reproduces it. No later run logged it, but only one earlier run had. `a40d0b47` mends a second cause, an erasure that brings a page's hash back, which fits [the first sighting](record-since-08483440.md#the-breaks) as well.
3. **A replica with an empty disk never fetched files.** Its empty state is not of version 12, so it refused its own request, advised `cluster finalize` in its log, and got the leader's records. That cost time and no answer. No run here had the mend, "Let a replica with an empty disk borrow files".
4. **The judge, proven.** The seed fails at the same statement again. [The documents](../../docs/postgresql-differences.md#accepted-here-only) say that keys are checked once for a whole `UPDATE`. `keys.py` now makes PostgreSQL's key deferrable for each `UPDATE`, which is that rule. Its rows are compared where an error was expected, and a true clash must still be 23505.
5. **The judge, by argument.** A later `now()` and a later watermark leave out the same rows, so the judge could give the twin an instant that the gateway never read. A twin that differs is now asked at each other instant at which the answer is right, and one must be equal. If that twin gets no answer, the pair is counted as not judged. A unit test has one answer that is right at two instants. The failure did not recur, and the one run since did not need a second twin.
6. **Not traced.** In that run, batches of 12,000 new meters nearly stopped: 42 were saved in 100 s of faults, and all in the end. Large batches now take turns beside lookups for up to eight seconds, and these clients gave up after four, on starved cores.

## Tests that the backups' change touched

| test | as strict as before? |
| --- | --- |
| `backup-gives-up-on-an-undeleted-key`, with `--keep-days 0` | Yes, under the amended D65. It looks for `.parquet` anywhere in a name, so it sees `.parquet.earlier`. It now also demands that its fault has struck. |
| the dropped column, with `--keep-days 0` | Yes. It searches the bytes of every file, whatever its name. That earlier files go after a week is shown by their number, not by their bytes. |
| checks that look for `*.parquet` | Yes. `dropped-column-stays-in-backups` is the only one that seeks a leak, and makes one backup, so it has no earlier files. The others are about the newest backup, or only count files for a message. |
| the historian's winners from `versions/` | For what it reads, yes: it works them out by itself, and a key in two partitions counts twice. **But it no longer met the files that DuckDB reads (D64), nor any earlier backup.** Now every third seed gives `--current-rows`, and each backup is followed by `restore --check` of an earlier one. |

## Not tried

- Anything after `d22d0f0d`, which adds only two small mends of SQL to `e1de9f80`. On those two, no history was secure or had two regions.
- The numbers that the final check calls for: ten histories, five main jobs, ten minutes of each bench and 3,000 simulation seeds. No `bench --greedy`, no `rolling-upgrade.py`, and no folder or backup of a release before `bb7305f1`.
- `keys.py` in the shapes `scattered` and `time_only`.
