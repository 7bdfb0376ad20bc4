# What the fixes cost the main job

Each file in [bugs/](bugs) has the cost of its own fix. This is their sum on the benchmark, with no tuning afterwards.

`516628f` and `b7bce3e` ran in turn, three times each, on one otherwise idle machine of 32 AMD EPYC cores. These are all the runs, and all of them count.

```sh
tallyfold bench --scale small --phases everything --seconds 20 --seed 77001
```

| | `516628f` | `b7bce3e` |
| --- | --- | --- |
| all bytes between nodes, KB/s | 200.6, 200.5, 200.8 | 202.2, 202.6, 201.1 |
| cores in use by the nodes | 2.05, 2.14, 1.93 | 2.62, 2.82, 2.63 |
| CPU seconds of the whole run, with its loading and checking | 184, 183, 179 | 193, 202, 186 |
| p99 of writes, ms | 53, 54, 51 | 53, 78, 53 |
| p99 of the slowest dashboard, ms | 57, 57, 56 | 57, 64, 59 |
| p99 of Q5, ms | 82, 92, 82 | 92, 97, 95 |
| bytes of disk for a stored row | 1.86, 1.84, 1.86 | 1.85, 1.84, 1.84 |

The nodes use about 30% more CPU under this load. That was not traced. The likely causes are the audit of segments, which begins half a minute after a start, and the witness that each node writes.
The second run of `b7bce3e` had one stall of a quarter of a second, which was not traced either.

## With the later fixes

`516628f` and `6f70a2d` ran the same command in turn, three times each, on a fresh machine of the same kind. These are all the runs, and all of them count.
`516628f` itself used less CPU here than above, so compare within a table, and not between the two.

| | `516628f` | `6f70a2d` |
| --- | --- | --- |
| all bytes between nodes, KB/s | 197.5, 201.6, 198.2 | 201.1, 202.0, 200.1 |
| cores in use by the nodes | 1.83, 1.79, 1.64 | 2.23, 2.26, 2.31 |
| CPU seconds of the whole run, with its loading and checking | 159, 159, 148 | 184, 185, 190 |
| p99 of writes, ms | 49.2, 50.3, 50.3 | 50.4, 50.1, 51.1 |
| p99 of the slowest dashboard, ms | 53.3, 53.5, 54.6 | 60.1, 55.1, 57.1 |
| p99 of Q5, ms | 85.2, 85.9, 81.0 | 95.5, 81.6, 79.9 |
| bytes of disk for a stored row | 1.85, 1.85, 1.83 | 1.85, 1.85, 1.84 |
| memory of the mean node, MB | 116, 117, 115 | 132, 134, 131 |

By the medians, the nodes use 26% more CPU and 14% more memory, the whole run takes 17% more CPU, and the slowest dashboard's p99 is 4 ms longer. None of that was traced.
The bytes between nodes are 1.5% more, which is within the range of `516628f`. Q5's p99 is the slowest of only 60 queries, and shows no clear change. No request took longer than 96 ms.

## At `635fd7d`

`516628f` and `635fd7d` ran the same command in turn, three times each with no warm-up, on a fresh machine of the same kind.
These are all the runs, in order, with each median in bold. All of them count, with no failed request and no wrong answer.

| | `516628f` | `635fd7d` |
| --- | --- | --- |
| all bytes between nodes, KB/s | 195.5, **198.8**, 200.0 | **197.4**, 197.3, 200.8 |
| cores in use by the nodes | 1.90, 2.26, **2.00** | **2.77**, 3.02, 2.50 |
| CPU seconds of the whole run, with its loading and checking | 168, 181, **180** | **232**, 245, 209 |
| p99 of writes, ms | 50.6, 62.6, **50.7** | **54.0**, 70.0, 51.1 |
| p99 of the slowest dashboard (Q1 to Q4), ms | **56.0**, 68.7, 55.9 | **57.8**, 75.2, 56.1 |
| p99 of Q5, ms | 83.8, 124.8, **84.7** | 84.9, 102.3, **87.0** |
| the longest request, ms | 84, 125, **85** | 86, 205, **87** |
| bytes of disk for a stored row | 1.82, **1.82**, 1.82 | 1.84, **1.84**, 1.87 |
| memory of the mean node, MB | 117.0, **118.5**, 119.8 | 132.0, 131.5, **131.9** |
| seconds that the machine's cores waited for their host, summed | 2, **30**, 42 | **17**, 158, 13 |

By the medians, the nodes use about 39% more CPU and 11% more memory, the whole run takes 29% more CPU, and a row takes 1% more disk. In each of these, every run of `635fd7d` lies above every run of `516628f`. None of that was traced.
The bytes between nodes are as they were. The three p99s are 2 to 3 ms longer, which is within the range of `516628f`.

The machine ran nothing else, but its host was busy, as the last row shows, and the ranges are wider than above. Pair by pair, the nodes' CPU rose by 46%, 34% and 25%.
`6f70a2d` did not run beside them, so these runs do not show how much of the step from 26% to 39% is due to the fixes after it.

## At `910ab17`

Since `635fd7d`, among other fixes, [the shares of memory were cut](bugs/safety/budgets-add-up-to-more.md). `516628f` and `910ab17` ran as above, on a fresh machine of the same kind.
These are all the runs, in order, with each median in bold. All of them count, with no failed request and no wrong answer.

| | `516628f` | `910ab17` |
| --- | --- | --- |
| all bytes between nodes, KB/s | 199.9, 201.5, **200.0** | 202.6, 200.5, **201.4** |
| cores in use by the nodes | 2.03, **2.03**, 2.03 | 2.88, **2.56**, 2.48 |
| CPU seconds of the whole run, with its loading and checking | 172, 175, **173** | 234, 205, **208** |
| p99 of writes, ms | 51.3, 51.9, **51.5** | 55.4, **52.6**, 52.2 |
| p99 of the slowest dashboard (Q1 to Q4), ms | 54.3, 56.2, **55.9** | 59.7, **57.6**, 56.7 |
| p99 of Q5, ms | **92.3**, 89.9, 93.3 | **94.2**, 92.3, 101.4 |
| the longest write or dashboard query, ms | 65, **66**, 67 | 89, 84, **86** |
| bytes of disk for a stored row | 1.85, **1.85**, 1.86 | 1.86, **1.86**, 1.86 |
| memory of the mean node, MB | 117.7, 119.3, **118.2** | 131.6, **130.3**, 130.0 |
| memory of the largest node, MB | 188, **204**, 205 | 215, **210**, 204 |
| seconds that the machine's cores waited for their host, summed | 4, 10, **7** | 54, 4, **11** |

By the medians, the nodes use 26% more CPU and 10% more memory, and the whole run takes 20% more CPU. The p99s of writes and dashboards are 1 to 2 ms longer, and the longest of them 20 ms.
In each of these, every run of `910ab17` lies above every run of `516628f`. None of that was traced. For the bytes between nodes, the disk and Q5, the ranges overlap.

The host was busy during the first run of `910ab17`. Pair by pair, the nodes' CPU rose by 42%, 26% and 22%.
`635fd7d` did not run beside them, and its host was busier, so the step from 39% to 26% is no proof of a gain.

## At `1f79756`

`516628f` and `1f79756` ran as above, on a fresh machine of the same kind. Nothing after `1f79756` was measured.
These are all the runs, in order, with each median in bold. All of them count, with no failed request and no wrong answer.

| | `516628f` | `1f79756` |
| --- | --- | --- |
| all bytes between nodes, KB/s | **203.7**, 204.3, 202.6 | 208.4, 206.4, **207.0** |
| cores in use by the nodes | 1.94, 1.82, **1.86** | 2.47, 2.37, **2.44** |
| CPU seconds of the whole run, with its loading and checking | 170, 165, **166** | **200**, 193, 208 |
| p99 of writes, ms | 51.9, **50.2**, 49.3 | **52.3**, 53.5, 49.7 |
| p99 of the slowest dashboard (Q1 to Q4), ms | 55.3, **54.2**, 53.3 | **56.9**, 58.0, 56.6 |
| p99 of Q5, ms | **89.7**, 84.6, 92.4 | 89.7, 113.5, **93.2** |
| the longest write or dashboard query, ms | **65**, 63, 86 | **86**, 109, 69 |
| bytes of disk for a stored row | 1.85, **1.85**, 1.85 | 1.86, **1.86**, 1.86 |
| memory of the mean node, MB | 118.1, 119.4, **118.2** | 133.8, **132.6**, 132.3 |
| memory of the largest node, MB | 210, **192**, 190 | 209, **205**, 201 |
| seconds that the machine's cores waited for their host, summed | 0.8, **0.9**, 2.0 | **1.2**, 0.6, 17.0 |

By the medians, the nodes use 31% more CPU and 12% more memory, and the whole run takes 21% more CPU. The bytes between nodes are 1.6% more, a row takes 0.01 B more disk, and the slowest dashboard's p99 is 3 ms longer.
In each of these, every run of `1f79756` lies above every run of `516628f`. None of that was traced. For the p99s of writes and Q5, the longest write or dashboard query and the largest node, the ranges overlap.
The bytes rose by 3.3 KB/s. The medians of their parts rose by 1.6 for queries, 0.8 for the ledger and 0.4 for the feed.

The host was quiet but for the last run of `1f79756`. Pair by pair, the nodes' CPU rose by 27%, 30% and 31%.
`910ab17` did not run beside them, so these runs do not show how much of the step from 26% to 31% is due to the fixes after it.

## From febcaf38 to 39d35c82

The two ran in turn on an otherwise idle machine of 32 AMD EPYC cores: `tallyfold bench --scale small --phases everything --seconds 60`, with the seeds 910001 to 910003. All six runs count.

| | `febcaf38` | `39d35c82` |
| --- | --- | --- |
| all bytes, KB/s | 199.6, 200.8, 199.5 | 196.8, 198.2, 198.2 |
| cores in use | 2.30, 2.72, 2.43 | 2.09, 2.21, 2.17 |
| memory of the mean node, MB | 126, 125, 126 | 120, 123, 121 |
| a stored row, B | 1.93, 1.93, 1.96 | 1.96, 1.94, 1.94 |
| p99 of writes, ms | 51.4, 54.1, 52.2 | 50.7, 51.3, 51.1 |
| the slowest write | 62, 81, 78 | 79, 129, 84 |
| p99 of the slowest dashboard | 54.5, 60.2, 55.8 | 54.8, 54.6, 55.7 |
| p99 of Q5 | 104, 108, 110 | 103, 110, 101 |

The gain in CPU is within the older commit's own range. The slowest write is slower in all three pairs, which was not traced.

## From 02dc40cf to 34ed2d0c

The two ran in turn, three times each, on an otherwise idle machine of 32 AMD EPYC cores: `tallyfold bench --scale small --phases everything --seconds 20 --seed 77001`, and the same with `--variant corrected`. These are all the runs. No request failed, and no answer was wrong.
Plain latencies here were over twice those of the last table for both builds, so compare only within a row.

| | plain, `02dc40cf` | plain, `34ed2d0c` | corrected, `02dc40cf` | corrected, `34ed2d0c` |
| --- | --- | --- | --- | --- |
| all bytes, KB/s | 152.1, 152.9, 151.9 | 152.5, 153.1, 153.0 | 913, 803, 771 | 395, 385, 347 |
| of those between sites | 103.6, 103.6, 103.6 | 103.7, 104.3, 104.0 | 166, 161, 160 | 204, 184, 185 |
| cores in use | 1.23, 1.35, 1.28 | 1.34, 1.36, 1.42 | 3.82, 3.31, 3.27 | 2.46, 2.34, 2.30 |
| memory of the mean node, MB | 140, 139, 139 | 151, 148, 148 | 185, 187, 187 | 190, 192, 192 |
| a stored row, B | 1.81, 1.81, 1.80 | 1.82, 1.81, 1.84 | 2.56, 2.10, 2.14 | 2.15, 2.19, 2.12 |
| p99 of writes, ms | 132, 139, 133 | 140, 136, 140 | 166, 177, 186 | **308, 281, 292** |
| p99 of the slowest dashboard | 120, 123, 121 | 123, 124, 124 | 227, 236, 227 | 148, 170, 150 |
| p99 of Q5 | 161, 167, 137 | 149, 143, 150 | 257, 220, 198 | 205, 182, 180 |
| runs that count | 3 | 3 | 3 | **0** |

By the medians, the plain load takes 6% more CPU and 6% more memory. With corrections the bytes are halved and dashboards are faster, but **a write's p99 is 65% longer, and misses the benchmark's 250 ms in all three runs**. That was not traced.

### Changes of format, protocol and availability

[CHANGELOG.md](../CHANGELOG.md) has each one's upgrade step, and each file in [bugs/](bugs) its own cost.

| kind | change |
| --- | --- |
| format | Backups have format 5 if they hold what `02dc40cf` cannot read, and that release's `backup` is then refused. The ledger keeps its index and checkpoint twice, and has new state after `finalize`. Segments that differ between replicas get more parity. Rewrites save a batch for each batch that they read. |
| protocol | Version 11 has all new messages, commands and rules, and there is no way back after `finalize`. `load` asks for a table's given-up identities, and marks every cut. Posts name their release in a header. |
| availability | A give-up needs every worker. A cluster with one member that does not vote waits for it after a power loss, and a majority of empty voters waits for `accept-loss`. `healthy` waits until a worker has read its files. Writers get a 429 while a partition's corrections are behind. More resent batches and retractions get a 409, and more transactions 40001, where they gave wrong rows. |
| disk | A single voter syncs twice for each commit, and a busy shard once more a second. Rewrites take about twice as long. |

## From f9352a16 to fe5edf11

The two ran in turn, three times each, on an otherwise idle machine of 32 AMD EPYC cores: `tallyfold bench --scale small --phases everything --seconds 20 --seed 77001`, and the same with `--variant corrected`. These are all the runs. All count, with no failed request and no wrong answer.
The figures are the sum of the fixes and of the work on speed, and no change was measured by itself here.

| | plain, `f9352a16` | plain, `fe5edf11` | corrected, `f9352a16` | corrected, `fe5edf11` |
| --- | --- | --- | --- | --- |
| all bytes, KB/s | 132.4, 136.4, 133.7 | 133.7, 134.5, 133.2 | 209.4, 211.6, 215.3 | 203.9, 202.3, 205.8 |
| cores in use | 1.21, 1.60, 1.17 | 1.35, 1.38, 1.30 | 1.68, 1.55, 1.64 | 1.63, 1.48, 1.53 |
| memory of the mean node, MB | 163, 164, 163 | 170, 170, 174 | 204, 207, 208 | 221, 220, 219 |
| p99 of writes, ms | 138, 148, 131 | 140, 135, 136 | 141, 136, 141 | 137, 138, 151 |
| p99 of the slowest dashboard | 120, 129, 119 | 121, 122, 121 | 130, 128, 126 | 126, 127, 124 |
| p99 of Q5 | 155, 175, 150 | 153, 159, 136 | 172, 163, 171 | 174, 160, 169 |

By the medians, `corrected` moves 4% fewer bytes on 7% less CPU, and takes 6% more memory. The plain load moves the same bytes, and takes 12% more CPU and 4% more memory. That was not traced. The host was busy during the second run of `f9352a16`.

### Changes of format, protocol and availability

| kind | change |
| --- | --- |
| format | Lists of superseded rows and rollups have new formats, and each worker works them out again at its upgrade. A backup has format 7 if it holds what 0.6 would misread, and carries used identities. The ledger has new state after `finalize`, and keeps the manifests of given-up epochs. |
| protocol | Version 13 has all new messages, commands and rules, among them the audits of replicas. There is no way back after `finalize`. A node no longer runs beside 0.5. |
| availability | `healthy`, `retire` and the deletion of old copies wait for an audit. `readmit` and some definitions wait for `finalize`. Voters that are mostly on copied folders wait for a replaced witness. A session with temporary tables ends after 30 s of its gateway's silence. A slow write can hold back an expiry or an erasure. A large write that rereads its table begins again at each correction, and so does a partial answer at an expiry. `load` and `kafka` stop where they used to guess. |
