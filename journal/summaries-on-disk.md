# Summaries on disk

**The problem.** Rollups, key dictionaries and key directories lived only in memory. After one day of the deep scale, killing all nodes cost 358 CPU-seconds and 17 to 25 s without an answer, and that grew with every day kept.
Each step of the retention floor made a dictionary read all its rows again, no key was ever forgotten, and a gateway that returned fetched every key.

## What is stored

| option | verdict |
| --- | --- |
| Each segment holds the states of its own rows. | Expiry and repair come free. But 5% of batches are up to 48 hours late, so an hour's segment touches 48 hours of cells, and a month's query merges 40,000 cells where 1,680 exist. A new view would mean writing every segment again. Not built. |
| One file for the whole rollup. | Every checkpoint writes 35 days, and all of it stays in memory. Not built. |
| Pages of one day each. | Right for the benchmark. Ten years of a small daily view are 3,650 tiny files, and one batch with scattered times is a file for each row. Not built. |
| **Pages over ranges of time, halved when they pass 2 MiB in memory.** | Chosen. Their width follows the view's density: about 18 hours at the deep scale, and one page for a small view. |

Each page has the snapshot that it runs through, and a query scans what a page lacks. That one rule replaced shedding, and covers a new view, a restart, a lost file and a look back: a page that has not changed since an old snapshot serves it too.
A [removal](removals.md) fits the same rule. It invalidates the buckets that its times touch, and its erasure has those slots of a dictionary's presence read again; nothing else is summarised again.

## Which files belong together

Distinct values are stored as bitmaps of a dictionary's numbers, and two lives of one node number new values differently. A page from one beside the dictionary of the other would give a wrong count with every checksum right.

| option | verdict |
| --- | --- |
| Each page carries its own values. | No file depends on another. But each checkpoint writes 630 KB more for each page, and each load renumbers every bitmap. Not built. |
| Each page names a prefix of the dictionary by its hash. | Forgetting a key changes every prefix. And a missing page looks like a day without rows. Not built. |
| **One manifest for each shard, which names blobs by the hash of their contents.** | Chosen. Any mixture of files is some checkpoint with blobs missing, and any replica's files serve any other. |

The price is that a lost manifest or dictionary costs the whole view on that replica, where a lost page costs its own times.

A checkpoint is written when the rows since the last are a quarter of the bytes of memory that it must encode, and at least a million; or after 30 s without rows. So what a restart folds again and what checkpoints write are both bounded, by one ratio.
It was four times those bytes. A meter that moves changes a whole key dictionary, so at the full scale's density [none was written](slow-and-cut-off-nodes.md#what-a-restart-costs) in a run.

## Forgetting keys without a rescan

A worker may tell a directory "nothing new" only if each key has a batch that is both old enough and not expired ([why](retention.md#what-the-simulation-found)). A first and a last time for each key cannot say that once the first batch has gone.
So there is a bitmap of keys for each step of the floor, in at most 32 parts by snapshot of arrival. Keys that were numbered together are runs: at the deep scale the whole of it is about 100 B. A step of the floor drops one bitmap, and reads only the batches that straddle it.
Numbers are never used again, so forgetting a key rewrites no page.

A gateway's directory still only adds, since workers know their lists of strays by length. Each census now says how many keys the partition holds, and when an eighth of the directory has expired a new one is filled beside it.

## Measured

One run each, on a machine with two to four times more runnable threads than cores, so times are high. The build also had the series tiles and the chained deltas. All answers were checked.

`tallyfold bench --scale deep --history-hours 24 --quiet-seconds 15 --measure dashboards,restart`, which is 847M rows:

| | before | now | mark |
| --- | --- | --- | --- |
| all nodes killed: until Q3 is answered | 17 to 25 s | 2.0 s | 3 s |
| CPU until quiet | 358 s | 6.4 s | 15 s |
| a node's own memory at rest | 223 MiB | 153 MiB | 223 MiB |
| summaries on disk | | 1.3 MB, or 0.0015 B a row | |

Nearly all of that wait is the ledger's start. A copy of the same cluster, started at a busier moment, took 3.3 s to answer `SELECT 1`, and 0.12 s more for Q3.
On that copy a second view was backfilled in 13 s and 11 CPU-seconds on each node. Q3 meanwhile took 5 to 53 ms, and a query that the new view fits gave the same answer throughout.

The same command with `--collectors 2 --meters-each 700 --history-hours 1008 --checkpoints 24,168,840 --retention-hours 840` and `scans`. This has the cells of the deep scale, with far fewer rows in each:

| days, of which 35 are kept | 1 | 7 | 35 | 42 |
| --- | --- | --- | --- | --- |
| until Q3 is answered, s | 0.4 | 1.4 | 1.6 | 2.5 |
| CPU until quiet, s | 0.3 | 1.4 | 3.5 | 5.1 |
| memory at rest; after the restart, MiB | 71; 18 | 105; 48 | 181; 33 | 162; 53 |
| a repeated dashboard query, CPU ms | 3.3 | 3.2 | 3.6 | 3.9 |
| all history by district and day, with no page in memory: ms; CPU ms | 6; 6 | 23; 16 | 103; 179 | 131; 161 |
| a worker's disk, MB | 9 | 60 | 298 | 303 |

The restart is not flat. By a profile after one day, what remains of it is the ledger's index and the scrubber, and both grow with history.
At the true density three days of cells took 12 ms from memory, so 35 days would take about 140 ms, and more from disk. That was not run.

A restarted gateway receives 0.033 MB where it took 0.32 (`--scale deep --nodes 12 --history-hours 1 --quiet-seconds 12 --measure gateway`).
At the small scale a backfill of 48-hour-old data took the dashboards' p99 from 79–100 ms to 100–111 ms (`--scale small --phases everything,backfill --seconds 30`).

## Wrong guesses

- **That the restart would be over once the rollup was on disk.** It still took 3.2 s, of which 1.2 s was the ledger applying its log again: Raft checkpoints every 4,096 entries, and under load each holds dozens of batches. The ledger now also checkpoints after a MiB of commands.
- **That memory at rest was ours.** It was 519 MiB after a day, and we blamed first the summaries and then the allocator. On a thinner load of seven days it was no lower with summaries turned off, and a heap profile put 266 of 311 MiB in the contexts that replicas keep for decoding deltas, and 5 in rollups.
  With the chained deltas it fell to 153.
- **That bitmaps of neighbouring numbers are stored as runs.** Only those inserted as ranges are. The pages of one day took 3.1 MB until they were optimised before writing, and take 0.7 now.

## Not done

- The scrubber's first round reads every segment, since a worker is not called whole before. Queries do not wait for it, but the CPU until quiet grows with the disk: about a second for each GB.
- The scrubber does not read summaries. A dictionary that rots is found at the next start, and the view is then backfilled.
- A view with no bucket of the time column, or one that has seen a row without a time, is still rebuilt at each step of the floor. A dictionary likewise reads everything again if its table has rows without a time.
- One bucket larger than `rollups_budget_bytes` cannot be split, and its view is answered from rows.
- There are no coarser summaries by the day. A month's query merges its hourly cells.
- A checkpoint holds a hash of each view's plan. A release that encodes the plan otherwise backfills the view once.
