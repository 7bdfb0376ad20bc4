# Runs up to febcaf38

Every figure that docs/performance.md had at `febcaf38`, with the commits that were timed, the worse runs and the misses.

What Tallyfold moves and how fast it answers on the [Brightwater benchmark](../docs/benchmark.md). Bytes are counted by the kernel, headers included, without TLS.
No run below gave a wrong answer or lost a batch.

- On 24 nodes, 20,000 readings and 300 queries a second move **0.197 MB/s** between nodes, or 0.220 if producers ignore their hints. `54f7501` moved 0.225, and the first version 149.
- A scan of meter data takes **0.2 to 6 ns a row**, which is 8 to 290 times less than in `54f7501`. After a day of one partition, a killed cluster answers again in 0.6 s.
- On the same ten cores it answers **290 times** as many dashboard queries as ClickHouse, and 7 times as many with its caches off.
- 600 nodes carried 2M readings and 300 queries a second for ten minutes on **under 10 MB/s**, on one machine and on 101 in three sites. Those runs are older than the tiles and the hints; a short run with both took 6.3.
- **The misses:** saving a reading takes 2 µs and Q5 2 ns a row, twice their aims. With caches off, [scattered tables and rows that have just arrived](#cpu-and-bytes-beside-clickhouse) often take more CPU than in ClickHouse.
  [Millions of groups](#group-by-beside-duckdb) take nine times as long as in DuckDB. In the older runs [a backfill](#failures-at-full-load) put the dashboards over their limit while it lasted, and a lost site Q5.

## What the fixes cost

Most figures below are older than the [fixes since `516628f`](../CHANGELOG.md). `516628f` and `1f79756` ran in turn at the small scale, three times each. These are the medians and ranges. Nothing after `1f79756` was measured.

| | `516628f` | `1f79756` |
| --- | --- | --- |
| all bytes between nodes, KB/s | 203.7 (202.6 to 204.3) | 207.0 (206.4 to 208.4) |
| cores in use by the nodes | 1.86 (1.82 to 1.94) | 2.44 (2.37 to 2.47) |
| memory of the mean node, MB | 118.2 (118.1 to 119.4) | 132.6 (132.3 to 133.8) |
| p99 of writes, ms | 50.2 (49.3 to 51.9) | 52.3 (49.7 to 53.5) |
| p99 of the slowest dashboard, ms | 54.2 (53.3 to 55.3) | 56.9 (56.6 to 58.0) |
| p99 of Q5, ms | 89.7 (84.6 to 92.4) | 93.2 (89.7 to 113.5) |
| bytes of disk for a stored row | 1.85 (in all three) | 1.86 (in all three) |

The nodes use about 31% more CPU and 12% more memory, and move 1.6% more bytes. The p99s are 2 to 4 ms longer, though for writes and Q5 the ranges overlap.
This scale needs little memory, so it cannot show what the [smaller shares of memory](bugs/safety/budgets-add-up-to-more.md) cost a load that fills them. The larger scales were not run again.
[The journal](cost-of-the-fixes.md) has every run, and those of four earlier commits.

## The deep scale

[One partition at its true density](../crates/workload/README.md#the-deep-scale), after 24 hours: 847 million rows on three nodes. `54f7501` and `f967f96` ran in turn on one otherwise idle machine of 32 AMD EPYC cores,
with a new seed for each pair. These are all the runs. CPU is that of all nodes. **Bold misses the aim** in most runs.

| | `54f7501` | `f967f96` | aim | DuckDB 2.0.1 |
| --- | --- | --- | --- | --- |
| Q5, ns a row | 18.6, 18.2, 18.1 | **2.31, 1.96, 2.15** | 1 | 28 to 33 |
| stats by tariff | 147, 144, 135 | **5.13, 4.52, 4.61** | 3 | 195 to 203 |
| stats by feeder | 63, 61, 56 | **6.75, 5.59, 5.09** | 3 | 193 to 206 |
| count and sum by tariff | 104, 101, 93 | **0.56, 0.30, 0.35** | 0.3 | 9.9 to 10.9 |
| the top 100 meters | 27, 31, 24 | **0.65, 0.54, 0.48** | 0.5 | 17 to 26 |
| count and sum by minute | 31, 32, 30 | 0.17, 0.19, 0.16 | 1.5 | 11 to 18 |
| one meter over all history, ms | 3,975, 4,174, 3,707 | 16, 11, 8 | 30 | |
| saving a reading, with three copies and compaction, µs | 3.86, 3.90, 3.80 | **2.06, 2.04, 2.00** | 1 | |
| a stored row with its summaries, B | 2.01, 2.02, 2.00 | 1.42, 1.42, 1.41 | 1.6 | 6.0 |
| a worker's files | 926, 933, 913 | 84, 78, 76 | hundreds | |
| a voter's ledger, MB | 136, 132, 131 | 6.6, 5.9, 7.3 | 20 | |
| a node's own memory at rest, MiB | 625, 548, 667 | 151, 180, 232 | 223 | |
| all nodes killed: until Q3 is answered, s | 17.5, 15.3, 14.1 | 0.61, 0.42, 0.50 | 3 | |
| and CPU until they are quiet, s | 374, 372, 347 | 1.5, 1.5, 1.5 | 15 | |
| a repeated dashboard query from one client, ms | 4.5, 4.4, 4.5 | 1.4, 1.3, 1.2 | | |
| a worker on an empty disk is refilled in, s | | 18.9, 18.6, 18.5 | | |

Saving and the long scans here keep all 32 cores busy, and each then does less. On eight cores of another machine, saving took 1.1 µs and the stats 3 to 4 ns, as below.
[The journal](tiles.md) has the designs that were tried, and a table with no series beside DuckDB.

### Thirty-five days, and past the retention

A tenth of that partition (20,000 meters) ran for 42 days of data time with a retention of 35, on one virtual machine of eight cores. This is one run of `fe48a9c`, and all its 1,388 answers were right.

![Each figure at 1, 7, 35 and 42 days](plots/deep.svg)

- **Flat:** saving, the scans of six hours, a dashboard's query, the ledger (8 MB), the time until a restarted cluster answers (0.4 to 0.7 s), and its memory then (20 MiB).
- **Level past the retention:** disk (4.2 GB) and files (under 300).
- Stats by district and day over all 35 days take 47 ms. One meter over all of them takes 145 ms of CPU.
- A worker that lost its disk is refilled in 63 s, at the set rate of 64 MiB/s. Repair moves the bytes of the files and no more.
- **Not flat:** memory at rest was 62, 186, 456 and 183 MiB. It follows the load since the last restart, and not the history. Heap profiles of a shorter load showed nothing that grows, and under half of the resident pages in use, so we suspect fragmentation. The CPU until a restarted cluster is quiet rose from 0.5 to 12 s.

```sh
tallyfold bench --scale deep --history-hours 24 --seed 77001      # and 77002, 77003; with --binary for another version
tallyfold bench --scale deep --collectors 10 --history-hours 1008 --checkpoints 24,168,840 --retention-hours 840 --quiet-seconds 15 --json deep.json
crates/workload/scripts/plot deep.json > deep.svg
```

### A sealed ledger

[`sealed-history`](../crates/ledger/scripts/sealed-history) makes a history with the real rules and index, and starts three real replicas on it, 30 ms apart. These are single runs of `fe48a9c`.

| | a sealed batch on disk, B | aim | a restart, with the election, s | an empty disk catches up under load, s |
| --- | --- | --- | --- | --- |
| 100 million batches from 20,000 producers that count upwards | **1.19** | 1 | 0.41 | 18 |
| the same with arbitrary seqs | 7.66 | 8 | 0.56 | 42 |
| 8 million from a million producers that count upwards | **2.71** | 1 | 0.58 | 12 |
| the same with arbitrary seqs | 7.28 | 8 | 0.49 | 14 |

Of each, 1.13 B are the batch's snapshot and its number of rows, which [an exact partial answer needs](sealing.md#the-timeline). Since those runs a timeline also keeps the second of each batch, which costs [up to 1.4 B more](bugs/ledger/shorter-retention-holds-new-batches.md) if their times are minutes out of order, and [a fingerprint of 4 B](bugs/ledger/only-witness-loses-its-file.md), with which every row above misses its aim. The open records of 200 partitions take another 130 MB, however long the history.

## Group-by, beside DuckDB

The ten group-by questions of h2o's db-benchmark, on 10 million rows, by [`scripts/h2o`](../crates/workload/README.md#beside-duckdb). Six nodes share the same eight cores that DuckDB has.
Our caches are off, each time is the median of five until the client has the whole answer, and every answer equals DuckDB's.

| query | rows | DuckDB 2.0.1, ms | Tallyfold, ms | ratio | its CPU, ms | KB moved |
| --- | --- | --- | --- | --- | --- | --- |
| q1 | 100 | 35.0 | 10.6 | 0.3 | 42.8 | 1.2 |
| q2 | 10,000 | 54.5 | 34.7 | 0.64 | 143 | 20.2 |
| q3 | 100,000 | 92.1 | 241 | 2.6 | 1,267 | 1,152 |
| q4 | 100 | 18.9 | 28.7 | 1.5 | 145 | 2.6 |
| q5 | 100,000 | 90.0 | 199 | 2.2 | 1,034 | 1,267 |
| q6 | 10,000 | 106 | 400 | 3.8 | 2,190 | 4,924 |
| q7 | 100,000 | 86.6 | 163 | 1.9 | 759 | 35.0 |
| q8 | 200,000 | 202 | 286 | 1.4 | 1,118 | 1,282 |
| q9 | 10,000 | 53.9 | 71.4 | 1.3 | 344 | 77.4 |
| q10 | 10,000,000 | 515 | 4,508 | 8.8 | 24,590 | 52,607 |
| geometric mean |  |  |  | **1.70** |  |  |

On an otherwise idle machine, `24442e7` had a mean of 1.66. For the table, the machine's other cores were busy. While another job took about half of these eight as well, the mean was 2.07, since long scans run at a low priority.
Queries with millions of groups, such as q10, are still far behind: [the journal](many-groups.md#where-it-still-misses) lists them.

## The small scale

`54f7501` and `24442e7` ran in turn on one otherwise idle machine of 32 AMD EPYC cores, with the seeds 77001 to 77003 and 20 s of load. These are all the runs, and all of them count.

| | `54f7501` | `24442e7` | and with `--ignore-hints` | aim |
| --- | --- | --- | --- | --- |
| **all bytes between nodes, KB/s** | 224.0, 227.0, 224.1 | **197.3, 196.1, 196.9** | 220.2, 220.6, 220.3 | 190, which is missed |
| across sites | 122 to 124 | 119 | 119 to 121 | |
| headers, copies, ledger and feed, queries | 93, 86, 28, 18 | 97, 51, 32, 16 | 93, 81, 29, 17 | |
| p50 of writes, ms | 30.5, 29.3, 28.5 | 30.0, 32.5, 31.0 | | |
| p99 of writes, Q3 and Q5 (worst run), ms | 49, 63, 95 | 52, 55, 91 | | |
| cores in use | 2.8 to 2.9 | 1.8 to 2.1 | | |

An acknowledgement is about 2 ms slower, since [its commit's reply waits for a packet to share](homes.md#the-reply-to-a-commit).
In the sitting of the deep scale the first askings moved what they did before, and Q5 to Q7 answered in a fifth to a half less time.

### Earlier runs

One otherwise idle virtual machine: 32 AMD EPYC cores, 125 GiB, loopback with an MTU of about 65,535. Three commits ran in two sittings,
each pair in turn, with a new seed and 20 s of load each time. All these runs count. Between the first two, small messages came to [share packets and carry only their news](small-messages.md).
The third has the later work on scans, memory and SQL, which changed nothing here: in its sitting `9ff5e9c` took 0.220, 0.223 and 0.221 MB/s.

| | `d62cf63` | `5345d06` | `818cb7e` |
| --- | --- | --- | --- |
| **all bytes between nodes, MB/s** | 0.339, 0.336, 0.335 | 0.228, 0.227, 0.230 | **0.222, 0.221, 0.223** |
| across sites | 0.16 | 0.12 | 0.12 |
| of all, KB/s: headers, copies, ledger and feed, queries | 143, 94, 62, 38 | 94, 88, 28, 18 | 93, 84, 28, 16 |
| p99 of writes, the slowest kind of dashboard, and Q5 (worst run), ms | 58, 72, 115 | 49, 63, 93 | 47, 59, 86 |
| cores in use | 3.0 to 3.5 | 2.7 to 2.9 | 2.4 to 2.5 |
| bytes a stored row | 1.58 | 1.55 | 1.55 |
| first askings (worst run), KB: Q1, Q1h, Q2, Q3, Q4, Q5 | 1.5, 11, 5.8, 43, 24, 5.4 | 1.3, 19, 5.5, 48, 24, 4.5 | 1.2, 11, 5.4, 42, 23, 4.0 |

A later sitting ran `c10f264` and `df06155` in the same way: 0.222, 0.223 and 0.223 MB/s against **0.222, 0.225 and 0.225**, with the dashboards' worst p99 at 60 and 63 ms. The newer has scans on several cores, takes 7 MB more memory on each node, and
answers Q7 in 0.46 to 0.59 s instead of 0.67 to 0.69. Its other gains are on other questions: [tops by an estimate](rounds.md#questions-about-a-web-log), [sliding windows](crowds.md) and [long scans](parallel-scans.md).

In one run each of `5345d06` on a busy machine, roaming meters took 0.247 MB/s and scattered batches 0.917. Other tables and questions are in [the journal](other-workloads.md), with the ones that
do badly. Of the sections that follow, only those beside ClickHouse are newer.

### The highest rates

Commit `818cb7e` on 32 Xeon cores, which the clients share. One run, in which the clients double every 3 s; these are the fastest steps that kept the limits.

| | a second | p99, ms | bytes for each | cores of the nodes | what stops it |
| --- | --- | --- | --- | --- | --- |
| readings | 2.02M | 176 | 6.1 | 24 | The cores. Twice the clients gained 11%, and broke the limit. |
| dashboard queries, at rest | 8,368 | 42 | 41 | 23 | The cores, nearly all in the gateways. More clients gained nothing. |
| the same, while readings arrive | 7,107 | 24 | 140 | 22 | The same. |

One step was odd: while readings arrived, 16 clients got only 453 queries a second, where 8 got 1,725 and 32 got 4,241. They had fallen into step with [the ledger's tick](ledger.md#one-beat-for-all), and did not get out of it.
That is mended: steps of 2 to 32 clients were held so in 7 of 20 before, and in none of 20 since.

### Against the first version

Commit `ea25fc3` and the first version, `352db3a`,
ran in turn on the same kind of machine, three times each, with a new seed for each pair and 20 s of load. These are all the runs.

| | `352db3a` | `ea25fc3` | aim |
| --- | --- | --- | --- |
| **all bytes between nodes, MB/s** | 146.8, 149.0, 149.4 | **0.330, 0.336, 0.336** | 1.2 |
| across sites, MB/s | 43 to 56 | 0.16 | |
| of all, KB/s: queries | 145,400 to 147,700 | 37 to 38 | |
| copies | 321 to 325 | 89 to 93 | |
| ledger and feed | 58 to 59 | 61 to 62 | |
| TCP/IP headers | 296 to 297 | 142 to 145 | |
| queries carried a second | 178, 181, 181 | 300, 300, 300 | 300 |
| queries failed, of 6,000 | 1,068, 749, 792 | none | none |
| p99 of writes, ms | 893, 1,022, 932 | 60, 61, 59 | 250 |
| p99 of the slowest kind of dashboard, ms | 18,818, 17,250, 17,987 | 71, 73, 72 | 250 |
| p99 of Q5, ms | 6,178, 6,407, 6,431 | 113, 140, 113 | 2,000 |
| cores in use | 31 | 2.7 to 3.1 | |
| memory of a node: mean, most (worst run), MiB | 704, 2,633 | 115, 243 | |
| bytes a stored row | 5.27 | 1.58 | 3 |
| rows on the fullest node, over the mean | 1.18, 1.18, 1.18 | 1.34, 1.24, 1.08 | 1.5 |
| the run counts | never | always | |

Two things got worse: rows are spread less evenly, and the history loads in 5 to 6 s instead of 3 to 4. Headers are now the largest part of the traffic.

The variants were run once each, on the later commit `312d39b`, whose ledger had a tick of 35 ms instead of 25. All three runs count.

| | MB/s | p99 of writes, dashboards, Q5, ms | bytes a stored row |
| --- | --- | --- | --- |
| plain | 0.314 | 79, 95, 134 | 1.59 |
| roaming | 0.325 | 81, 93, 142 | 1.58 |
| scattered | 0.919 | 81, 104, 214 | **3.18** |

### First askings

KB for a question that the cluster has not seen, so no cached answer helps. Ranges are over the three runs.

| | `352db3a` | **Tallyfold** | aim | roaming | scattered |
| --- | --- | --- | --- | --- | --- |
| Q1 | 153-165 | **1.3-1.5** | 4 | 1.4 | 207 |
| Q1h | 1,202-1,209 | **7.9-11.3** | 40 | 48 | 1,277 |
| Q2 | 323-327 | **5.8-6.3** | 24 | 24 | 477 |
| Q3 | 8,396-8,530 | **36-43** | 136 | 82 | 11,225 |
| Q4 | 75-77 | **23-24** | 62 | 23 | 111 |
| Q5 | 143-147 | **5.0-5.1** | 26 | 5.8 | 279 |
| Q6 | 1,216-1,218 | **7.9-9.5** | | 38 | 67 |
| Q7 | 7,606-7,628 | **385-393** | | 415 | 21,816 |
| Q8 | 710-712 | **2.7-3.0** | | 8.5 | 4,510 |

Our figures leave out what was sent beforehand, in the background, to learn which values each partition alone holds.

### CPU and bytes beside ClickHouse

Each table is printed by [one script](../crates/workload/README.md#beside-clickhouse), which gives both engines the same rows. The aim is half of ClickHouse's CPU, and **bold misses it**.
These are single runs of `24442e7` and ClickHouse 26.7.2 on the same ten cores of an otherwise idle machine. Our bytes below 20 KB are set against the idle cluster's, and so are uncertain; those above are better.
The run was cut off before scattered Q7 and Q8, so those two lines are from `b942746` on a busy machine.

At rest, with no cache. "By hand" is SQL that trusts that no meter is on two shards.

| | ms | ClickHouse | by hand | ours over their best | KB | ClickHouse | by hand |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Q1 | 6.1 | 19.4 | 14.9 | 0.41 | 0.51 | 3.5 | 3.5 |
| Q1h | 15.0 | 87.6 | 66.1 | 0.23 | 7.1 | 86.8 | 37.5 |
| Q2 | 16.2 | 169 | 108 | 0.15 | 7.1 | 548 | 56.4 |
| Q3 | 66.2 | 601 | 318 | 0.21 | 31.3 | 2,677 | 157 |
| Q4 | 25.6 | 62.8 | 67.5 | 0.41 | 19.2 | 90.4 | 93.8 |
| Q5 | 109 | 258 | 241 | 0.45 | 7.1 | 231 | 59.2 |
| Q6 | 187 | 574 | 547 | 0.34 | 5.5 | 2,254 | 25.5 |
| Q7 | 1,160 | 2,137 | 1,561 | **0.74** | 389 | 31,811 | 1,307 |
| Q8 | 18.5 | 320 | 310 | 0.06 | 1.5 | 1,037 | 18.3 |
| scattered Q1 | 63.1 | 113 | | **0.56** | 94.6 | 496 |  |
| scattered Q1h | 354 | 207 | | **1.71** | 1,274 | 2,559 |  |
| scattered Q2 | 132 | 243 | | **0.54** | 477 | 1,566 |  |
| scattered Q3 | 2,061 | 1,528 | | **1.35** | 5,668 | 33,960 |  |
| scattered Q4 | 49.1 | 95.3 | | **0.51** | 110 | 364 |  |
| scattered Q5 | 495 | 392 | | **1.26** | 384 | 1,074 |  |
| scattered Q6 | 2,414 | 2,217 | | **1.09** | 88.4 | 17,610 |  |
| scattered Q7 | 13,570 | 3,582 | | **3.79** | 21,522 | 48,459 | |
| scattered Q8 | 698 | 941 | | **0.74** | 4,504 | 7,811 | |

While 20,000 rows a second arrive, with up to ten queries a second. The tables grow from each line to the next, and ClickHouse is measured last.

| | million rows | ms | with the cache | ClickHouse | ours over theirs | KB | with the cache | ClickHouse |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| web: stats by service and minute | 1.0 | 226 | 9.7 | 189 | **1.19** | 125 | 1.3 | 3,034 |
| web: stats by service, from a millisecond | 1.7 | 185 | 33.6 | 258 | **0.72** | 39.0 | 4.2 | 457 |
| web: count and mean by endpoint | 2.3 | 339 | 14.0 | 141 | **2.41** | 2.8 | 1.7 | 24.1 |
| web: one host by minute | 3.0 | 94.5 | 111 | 81.1 | **1.17** | 0.33 | 0.49 | 15.6 |
| web: the top ten users | 3.7 | 993 | 169 | 1,144 | **0.87** | 59.2 | 59.9 | 26,458 |
| web: an exact p99 by service | 4.3 | 383 | 28.5 | 448 | **0.85** | 14.8 | 3.5 | 21,256 |
| fleet: stats by site and hour | 0.98 | 192 | 36.2 | 127 | **1.52** | 5.4 | 7.5 | 1,903 |
| fleet: stats by site, from a millisecond | 1.7 | 104 | 7.1 | 218 | 0.48 | 0.76 | 0.44 | 446 |
| fleet: one device by hour | 2.3 | 210 | 243 | 89.0 | **2.36** | 0.21 | 0.23 | 15.3 |
| fleet: the ten hottest devices | 3.0 | 361 | 17.2 | 205 | **1.76** | 0.28 | 0.096 | 587 |
| fleet: an exact median by site | 3.7 | 314 | under 1 | 336 | **0.94** | 0.31 | 0.16 | 12,743 |

So with caches off the aim is met for packed meters but for Q7, and missed for nearly all else. With the cache it is met under ingest, but for one host or device among many. [The journal](peers.md) says where the CPU goes.

```sh
crates/workload/scripts/clickhouse first-askings    # also --variant scattered
crates/workload/scripts/clickhouse web              # also fleet
```

### Queries a second, beside ClickHouse

The dashboard mix at rest, by [the same script](../crates/workload/README.md#beside-clickhouse) in the same sitting, with all nodes and clients on ten cores and no limit on latency. Both engines answer from an hourly rollup.

| | queries/s | clients | bytes a query | over ClickHouse's best (aim: 20) |
| --- | --- | --- | --- | --- |
| ClickHouse, tuned | 125 | 8 | 326 KB | |
| ClickHouse, rewritten by hand | 156 | 8 | 59 KB | |
| Tallyfold with `--no-cache` | 1,169 | 512 | 6.0 KB | **7.5** |
| Tallyfold | 45,862 | 1,024 | 5 B | 294 |

**Without caches the aim is missed.** ClickHouse has no query cache here, and at rest every cached answer of ours is still current, which is the [result cache](../docs/architecture.md#caches)'s best case.

*While the readings arrive*, and within the limits on latency, the same ten cores answer **46,000 a second** over HTTP and 42,000 over PostgreSQL's wire, at 0.12 and 0.16 ms of CPU each (`79dc1eb`, one run).
They answer as many with 3,000 clients as with 1,000. One client gets 960, and without caches it is about 500. The [journal](repeated-queries.md) has every step.

```sh
cargo build --release && PATH=$PWD/target/release:$PATH      # and likewise after `git checkout 352db3a`
for seed in 11535650 133967735 2568632149; do
  tallyfold bench --scale small --phases first,everything --seconds 20 --seed $seed   # also --variant roaming, scattered
done
taskset -c 0-9 tallyfold bench --scale small --phases peak-queries --seconds 3        # also --no-cache
taskset -c 0-9 crates/workload/scripts/clickhouse dashboards
tallyfold bench --scale small --phases peak-ingest --seconds 3
```

## 600 nodes on one machine

One virtual machine of 32 Xeon cores runs all the nodes and the clients: 470M rows of history, then ten minutes of load, with Q5 only once a minute. These are all the runs of ten minutes.
Each carried 1.96M readings (2% are missing by design) and 297 queries a second with no request failed. Each had 179,695 answers, all checked for staleness and 131,144 recomputed; none was wrong.

| | `e404330`, at the lowest priority | `e404330` | `9a53d9b`, beside other tests | `818cb7e` | `df06155` | **`df06155`** | aim |
| --- | --- | --- | --- | --- | --- | --- | --- |
| all bytes between nodes, MB/s | 9.72 | 9.65 | 9.26 | 9.23 | 9.28 | **9.29** | 25 |
| of these: copies, headers, ledger and feed, queries | 8.43, 0.88, 0.29, 0.12 | 8.36, 0.88, 0.29, 0.12 | 7.98, 0.88, 0.29, 0.12 | 7.95, 0.88, 0.29, 0.11 | 7.99, 0.88, 0.29, 0.12 | 8.01, 0.88, 0.29, 0.12 | |
| p50 and p99 of writes, ms | 31, 200 | 32, 108 | 33, 132 | 32, 96 | 31, 94 | 32, 87 | 250 |
| of the slowest kind of dashboard | 46, **464** | 47, **273** | 50, **321** | 44, 133 | 44, 140 | 44, 121 | 250 |
| the slowest of ten Q5s, over up to 1.6 billion rows, s | **2.2** | **2.5** | **2.4** | 1.9 | **2.2** | 1.2 | 2 |
| cores in use by the nodes | 15.8 | 16.4 | 16.0 | 15.7 | 15.5 | 15.9 | |
| resident memory of a node, mean; of a gateway, most; MB | 87; 679 | 88; 668 | 88; 671 | 88; 677 | 89; 698 | 82; 693 | |
| the run counts | no | no | no | yes | no | **yes** | |

**Q5 has little to spare**, and one build both missed and kept its limit. No function has over 4% of [the profile](cpu.md), and half the cores are idle on average. But each Q5 has 200 workers scan at once, at [about 12 ns a row](filters.md), and takes every core for
a second or two. Dashboards then wait up to 0.55 s; [the journal](full-scale.md#why-a-scan-slows-the-dashboards-on-one-machine) says why. A longer run would take Q5 over its limit, and three a second would need more cores than there are.

A loaded worker's resident memory was 80 MiB at the median; at `e404330`, where we kept the workers' maximum, it was never over 112 (aim: 150). A voter has about 165. A node that has just started has 25 to 27 MiB (aim: 30).
**Idle after the history it has 75**, of which 19 are its own and the rest is the binary, which all nodes of a machine share.

Earlier versions collapsed under this load within a minute. [The journal](overload.md) tells why, and what happens now when two thirds of the cores are taken away.

```sh
tallyfold bench --scale full --phases idle,everything --seconds 600
```

## On separate machines

The full scale, with all 3 ad hoc queries a second: 600 nodes on **101 virtual machines** in three sites, with a round trip of 30 ms, an MTU of 60,000 and no TLS. Each site has one gateway (6 cores),
one voter (2 cores), and 198 workers on 31 or 32 machines of 2 cores. The load came from one more machine, with no delay to any site. Traffic passed through tunnels that use the machines' own cores, and
processors may differ by a factor of two. These are all three runs, of ten minutes each. Each carried 1.96M readings and 300 queries a second with no request failed, and had 181,500 answers, of which 131,159 were recomputed (25 of them Q5). None was wrong.

| | `9ff5e9c` | `9a53d9b` | **`e1b6bc0`** | limit |
| --- | --- | --- | --- | --- |
| all bytes between nodes, MB/s | 10.2 | 9.78 | **9.76** | 25 |
| across sites | 6.03 | 5.78 | 5.77 | |
| of all: copies, headers, queries, ledger and feed | 8.34, 1.22, 0.35, 0.30 | 7.97, 1.19, 0.33, 0.30 | 7.96, 1.19, 0.32, 0.30 | |
| p50 and p99 of writes, ms | 125, 172 | 125, 167 | 126, 162 | 250 |
| of the slowest kind of dashboard | 117, 215 | 116, 185 | 120, 179 | 250 |
| of Q5, over 0.5 to 1.7 billion rows | 627, **3,757** | 515, 1,545 | 542, 1,840 | 2,000 |
| cores in use: all nodes, the busiest gateway | 60, 1.5 | 51, 1.6 | 53, 2.0 | |
| resident memory of a worker near the end: median, most; MiB | 100, 129 | 93, 119 | 93, 131 | 150 |
| seen from outside, near the end: CPU of the busiest machine, and the median | 78%, 46% | 64%, 40% | 63%, 37% | |
| and the most memory, page cache included | 12% | 14% | 14% | |
| the run counts | no: Q5 | no: a machine was lost in its last seconds, with its counters | **yes** | |

The second column has [the faster filter](filters.md) and [scans that go round a busy worker](busy-replicas.md). The ledger's leader used 0.15 of a core, and a gateway 630 MB.
Bytes fall from 23 to 9 MB/s over the first three minutes, while each gateway gets to know each collector's batches. The workers' cores rise from 34 to 64, as Q5 has more to scan.
An earlier run on 42 larger machines kept every limit too, at 10.3 MB/s.

To repeat it, start the nodes as in [operations](../docs/operations.md), with `--insecure` in place of certificates:

```sh
tallyfold bench --scale full --phases everything --seconds 600 --gateways a0:7001,b0:7001,c0:7001 --node-urls a0:7001,b0:7001,c0:7001,a1:7001,…
```

## Failures at full load

The same 101 machines and load, in 17 phases of 32 s (`--phases everything,everything,backfill,everything,… --seconds 32`), with the code of `043ea28` and the scans of `d4a2a49`. All failures are in one site, and only the
gateway comes back. Times are p50 / p99 / longest in ms; for dashboards, of the worst kind. **No request failed.** Of 188,700 answers, 136,359 were recomputed; none was wrong, and no batch was lost.

| phase | writes | dashboards | Q5 | MB/s |
| --- | --- | --- | --- | --- |
| the first phase | 129 / 197 / 1,615 | 122 / 357 / 750 | 318 / 542 / 542 | 20.5 |
| before the backfill | 137 / 268 / 504 | 138 / 1,055 / 1,193 | 362 / 896 / 896 | 14.3 |
| **backfill**: 4M more readings a second, for 11 s | 138 / 226 / 520 | 135 / 452 / 541 | 385 / 922 / 922 | 17.5 |
| after | 134 / 182 / 230 | 128 / 192 / 214 | 384 / 914 / 914 | 9.2 |
| **a worker freezes** | 129 / 173 / 494 | 124 / **190** / 348 | 432 / 1,069 / 1,069 | 8.9 |
| still frozen | 123 / 155 / 202 | 114 / 158 / 190 | 431 / 935 / 935 | 8.6 |
| after it was replaced | 127 / 167 / 340 | 121 / 172 / 324 | 441 / 1,058 / 1,058 | 8.6 |
| **a merger freezes** | 132 / 204 / 559 | 129 / **225** / 377 | 507 / 1,409 / 1,409 | 8.5 |
| still frozen | 127 / 165 / 207 | 123 / 171 / 297 | 469 / 1,183 / 1,183 | 8.5 |
| after it was replaced | 127 / 169 / 369 | 120 / 178 / 360 | 515 / 1,333 / 1,333 | 8.5 |
| **a gateway is killed** | 135 / 183 / 507 | 129 / 209 / 380 | 791 / 2,016 / 2,016 | 7.9 |
| it comes back | 128 / 171 / 534 | 123 / 236 / 389 | 659 / 1,647 / 1,647 | 8.2 |
| after | 123 / 157 / 208 | 115 / 186 / 265 | 632 / 1,654 / 1,654 | 12.2 |
| **the ledger's leader freezes** | 132 / 894 / 1,298 | 126 / 942 / 1,272 | 678 / 2,909 / 2,909 | 10.4 |
| after | 129 / 170 / 392 | 121 / 181 / 354 | 705 / 1,642 / 1,642 | 9.4 |
| **the whole site loses power** | 124 / 195 / 10,154 | 118 / 332 / 11,136 | 868 / 2,956 / 2,956 | 5.9 |
| after, on two sites | 126 / 185 / 506 | 117 / 196 / 345 | 1,016 / 2,689 / 2,689 | 5.8 |

![The longest wait in each second](plots/failures.svg)

- **A frozen worker or merger costs one refresh about a third of a second, and every p99 keeps its limit.** On 42 machines, sixteen at once had taken the dashboards' p99 to 415 ms.
- **Repair** came about 70 s after each freeze, as `replace_after_ms` says, and took under 5 s: 21 and 23 MB. Both fell between two phases, while the load paused. A machine that was lost in another run took 205 MB and under 10 s for its six workers,
  at rest. The fullest node then has 2.3 times the mean of rows, since a successor keeps its own partition too. A lost site is not replaced.
- **The frozen leader** was measured before followers watched it. On one machine, with the same 30 ms between sites, that has [halved the longest wait](leader-loss.md).
- **The gateway's return** took a census of 47 MB.
- **Waits of 10 s** when the site is lost are requests to its gateway, which the client sent elsewhere after its timeout. On two sites Q5 is over its limit.
- **The first two phases were slow**, with no fault: one gateway logged waits of a second, and we did not find why.
- **There was one other run**, before scans could go round a busy worker. Its dashboards had a p99 of 184 and 175 ms in the first two phases, 439 in the backfill, 194 with the frozen worker and 178 with the merger.
  But once the site was lost, 103 of 192 Q5s [timed out](busy-replicas.md), and the dashboards' p99 was 268 ms.

**The same failures were run once more, on `df06155`, but we lost the report**: the machines were shut down before its answers had been recomputed. So that run gives no percentiles and no check. The nodes' counters and logs were kept.

- Repair now fell under the full load. It took 11 MB for the worker and 32 for the merger, each within one sample of 5 s.
- The largest worker reached 169 MiB after the failures, which is over the aim of 150. The median stayed near 90.
- No gateway logged a failed query. They log any that takes over a second, and for dashboards that was only while the leader was frozen. The slowest Q5 that they logged took 2.6 s.
- In the backfill the machines' tunnels seem to lose packets. The clients' machine sent 236 TCP segments a second again, against 16 before, and each gateway 4 to 8, against under one. In the run above the slowest
  requests of each second were mostly 200 to 300 ms late, which is Linux's wait before it sends again. So we think that this is the backfill's miss, and not [the queue that we mended](overload.md#a-backfill-beside-dashboards). That is not proven.

On one machine, with 30 ms added between its sites and an earlier commit, a site also came back after 50 s. Its workers fetched 461 MB within 10 s, while dashboards waited up to 3 s and 34 got a 429.
[A worker that called itself fit too soon](overload.md#a-site-that-comes-back) has since been mended: on 90 nodes the longest wait fell from 9 or 10 s to 0.7 s or less.

## From 6 to 1,000 nodes

Commit `818cb7e`, with the small scale's load (20,000 readings and 300 queries a second) on more and more processes of one otherwise idle 32-core machine, with data folders in memory.
One run of 20 s each. No request failed, and no answer was wrong.

| nodes | all bytes a second | payload of a query | writes: p50 / p99 ms | dashboards | Q5: p99 | idle, for each node | connections | cores: the leader, which is the busiest gateway | another gateway |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6 | 164 KB | 24 B | 25 / 41 | 33 / 54 | 101 | 1,471 B/s | 52 | 0.53 | 0.49 |
| 24 | 226 KB | 65 B | 28 / 44 | 35 / 53 | 69 | 451 B/s | 177 | 0.55 | 0.50 |
| 100 | 276 KB | 118 B | 26 / 42 | 35 / 54 | 60 | 190 B/s | 685 | 0.53 | 0.49 |
| 300 | 401 KB | 363 B | 28 / 44 | 38 / 61 | 86 | 136 B/s | 2,068 | 0.56 | 0.50 |
| 600 | 560 KB | 628 B | 25 / 46 | 35 / 54 | 66 | 118 B/s | 4,185 | 0.59 | 0.53 |
| 1,000 | 767 KB | 962 B | 28 / 44 | 36 / 55 | 74 | 112 B/s | 7,187 | 0.64 | 0.58 |

![Bytes against nodes](plots/nodes.svg)

So leading costs about 0.05 of a core. There are about seven connections a node at every size.

```sh
for nodes in 6 24 100 300 600 1000; do
  tallyfold bench --scale small --nodes $nodes --phases idle,everything --seconds 20 --seed 1
done
```

## On paper: 35 days, and 10,000 nodes

Nothing here was run at this size. It is arithmetic on [the deep scale](#the-deep-scale). Thirty-five days at 2M readings a second are
6 × 10¹² rows in 3 × 10⁹ batches; each of 600 workers holds one of 200 partitions, or 30 billion rows.

| | from | 35 days |
| --- | --- | --- |
| disk | 1.41 B a row | 42 GB a worker, 25 TB in all |
| a worker's files | 80 for a day | about 2,800, of which 1,850 are manifests of epochs |
| the ledger, on each voter and gateway | 1.19 B a batch, a fingerprint of 4 B, and 130 MB of open records | 16 GB, where it would have been 900 |
| a voter that lost its disk | 247 MB in 18 s | about 20 minutes |
| saving | 1.1 to 2 µs a reading | 2 to 4 cores in all, besides what each process takes to exist |
| replacing a worker | [its files](shipping-files.md), at 64 MiB/s; a tenth of it took 63 s | 11 minutes |
| Q5, over 6 hours | 43 billion rows at 2.1 ns each | 90 core-seconds: 0.45 s on 200 workers if each scans on one core |
| Q5 three times a second | | 270 cores, where it was 1,600 |
| sums by any attribute over all 35 days | 0.35 ns a row | 35 core-minutes |

So the dashboards scale with the rate of new batches and not with history. An ad hoc query costs what its window holds.

At 10,000 nodes and 17 times the load, in the order in which we expect them to break:

1. **Refreshes.** One refresh serves all of a gateway's dashboards, and waits for the slowest of 3,300 partitions. Some worker is then always
   failing, and each that freezes holds a refresh up for a third of a second.
2. **Fixed limits.** A key directory gives up at 128M values, and a table has homes for 65,536 producers. Past those, answers stay right and cost more bytes.
3. **Gateways.** Three would need 24 cores each. More are easy to add, but each keeps its own directory and cache, sees each producer less often, and
   has a connection to every worker.
4. **The ledger.** Its leader would use 2.5 cores for 17,000 commits a second, which may do. Each gateway would keep 63 GB of it.

## The full scale, as the manual gave it before the last runs of 0.6

600 nodes take 2M readings and 300 queries a second: `tallyfold bench --scale full --phases everything --seconds 600`. Each column is one run, in which every batch entered at a gateway.

| | one machine, 32 Xeon cores | 101 machines, 30 ms between sites, MTU 60,000 |
| --- | --- | --- |
| all bytes, MB/s | 9.29 | 9.76 |
| p99 of writes; of dashboards, ms | 87; 121 | 162; 179 |
| Q5, s | 1.2 at most, once a minute | p99 of 1.84 |
| cores in use | 15.9 | 53 |

Those runs are of data format 4. In another, Q5 took **2.2 s**.

[These runs](keys-at-the-full-scale.md) of 0.6 on one machine took 40 to 120 s after 30 s of warm-up. `corrected` had three, of which one counts.

| `--variant` | MB/s | cores | p99 of writes; of Q1, ms |
| --- | --- | --- | --- |
| none | 5.33 | 9.0 | 172; 147 |
| `keyed` | 5.37 | 9.9 | 181; 158 |
| `corrected` | 6.94–6.99 | 13.9–15.1 | 169–194; 229–**322** |
