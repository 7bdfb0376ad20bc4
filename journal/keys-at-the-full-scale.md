# Keys and corrections at the full scale

## The problem

On `f42ef69f`, `corrected` collapsed at the full scale, and 78% of its writes failed. The changes are in [own-keys](own-keys.md), [point-reads](point-reads.md), [patches](patches.md), [directory-runs](directory-runs.md) and [fewer-wake-ups](fewer-wake-ups.md). This entry has what they gain together.

## The runs

Each row is one run of `bench --scale full --phases everything` on 32 AMD EPYC cores that ran nothing else, after 25 or 30 s of warm-up. No answer was wrong. The two builds ran on different machines and with different seeds, and not in turn, so **no mark is settled**.

| build, variant; seconds | history, s | MB/s | cores | writes failed | p99 of writes; Q1; Q5, ms | counts |
| --- | --- | --- | --- | --- | --- | --- |
| `f42ef69f`, plain; 40 | 27 | 5.46 | 10.6 | none | 160; 136; 396 | yes |
| `f42ef69f`, `corrected`; 30 | 140 | 18.89 | 27.2 | 78% | 14,151; 20,027; 2,111 | no |
| `b43b65f3`, plain; 40 | 36 | 5.33 | 9.0 | none | 172; 147; 586 | yes |
| `b43b65f3`, `keyed`; 40 | 65 | 5.37 | 9.9 | none | 181; 158; 838 | yes |
| `b43b65f3`, `corrected`; 90 | 106 | 7.08 | 19.8 | none | **1,400; 1,120; 3,158** | **no** |

During the last run the machine's cores waited 176 s in all for their host, against 4 s for `keyed` and 48 s for the plain run.

| `b43b65f3`, KB/s | TCP/IP | ledger | feed | copies | queries |
| --- | --- | --- | --- | --- | --- |
| plain | 668 | 193 | 60 | 4,360 | 49 |
| `corrected` | 1,120 | 532 | 227 | 4,980 | 200 |

## Three runs under a profiler

These ran on one machine of 32 cores, whose compilers were paused, with call stacks sampled 61 times a second. Each had its own seed and 30 s of warm-up. No answer was wrong, and no request failed.

| `corrected`; seconds | history, s | MB/s | cores | median of writes, ms | p99 of writes; Q1; Q5, ms | counts |
| --- | --- | --- | --- | --- | --- | --- |
| `becfa041`; 85 | 78 | 6.86 | 16.7 | 124 | **295; 568;** 1,533 | **no** |
| with [parts ahead](parts-ahead.md), four Q5 a minute and trial settings; 90 | 91 | 7.58 | 18.8 | 142 | **6,709; 1,410; 4,925** | **no** |
| with those, paced parts, [corrections ahead](corrections-ahead.md) and a first [idle class](idle-class.md); 85 | 82 | 6.90 | 15.3 | 116 | 222; **430;** 1,557 | **no** |

Another program took five to ten cores during the second run's history and its first 20 s, which left a backlog of seven seconds. In the third, one took up to 25 cores for half of the history, and a small cluster took about one throughout.

| KB/s | TCP/IP | ledger | feed | copies | queries |
| --- | --- | --- | --- | --- | --- |
| the first | 1,040 | 532 | 111 | 4,950 | 215 |
| the third | 1,010 | 528 | 106 | 5,030 | 214 |

## What the profiles showed

- **The worst peak is Q5's,** and not the editor's. The benchmark has them fall due in the same moment. In the third run the dashboards' median was 390 ms for that second, twice in 85, which alone fails their p99.
- **The editor's peak** took 6.3 core-seconds, of which 3.4 were the resolvers' after its commit. Its worst second had a p99 for Q2 of 440 to 670 ms in the first run, and of 275 to 314 in the third. The gateway's look-ups take 0.5 s, and delay only that batch.
- **The benchmark [held up its own clients](bugs/tests/editor-holds-up-the-other-clients.md)** for 110 to 170 ms before each of the editor's batches, in all three runs.
- **The warm-up** takes 23 to 30 cores, and ended after 27 s in the first run and after 22 in the third. The profile is that of the steady state, with about three times as much in connections. Why is not traced.
- **The history** keeps only 21 cores busy, half of them at the ledger's replicas. The window of backlogs or the limit on keys in flight probably sets its pace, since each holds 16 batches a gateway. Its 1,600 core-seconds would take 55 s on all cores, so the mark of 45 needs less CPU too. Claiming keys before the window was not tried, since live batches' claims would then queue behind a backlog's.

## The floor

| beyond the plain run, KB/s | floor | the second run's frames |
| --- | --- | --- |
| 30,000 corrections in collectors' batches, twice; the editor's 10,000 | 320 | about 440 |
| 400 parts, with their packets | 230 in this design | about 300 |
| their digests, the editor's positions and hand-overs, in the ledger | 150 | about 290 |
| the feed; queries | 25; 50 | 45; 165 |

These are by arithmetic. The floor is 1.14 times the plain run's 5.5 MB/s, and the mark 1.2.
In the first run, workers took 3.2 cores to take, code and decode batches, 1.0 to sync them, 0.8 for connections and 2.3 to wake and change threads. Resolvers and compactions took 2.3, queries 3.1, and the ledger's replicas and gateways 3.4. No step is large.

## In turn with `bb7305f1`

These ran on 32 AMD EPYC cores that ran nothing else, each after 30 s of warm-up, and the new binary drove both. The plain runs were of 40 s, where the mark asks for two minutes, and the others of 120 s. No request failed, and no answer was wrong.

| build, variant; seed | history, s | MB/s | cores | p99 of writes; worst of Q1 to Q4; Q5, ms | counts |
| --- | --- | --- | --- | --- | --- |
| `bb7305f1`, plain; 17209 | 35.2 | 5.72 | 10.07 | 164; 145; 567 | yes |
| `e1de9f80`, `corrected`; 16526 | 79.4 | 6.94 | 15.12 | 194; **350**; **2,610** | **no** |
| `bb7305f1`, plain; 23850 | 35.8 | 5.77 | 10.22 | 171; 162; 623 | yes |
| `e1de9f80`, `corrected`; 23459 | 78.1 | 6.94 | 13.92 | 169; 237; 1,725 | yes |
| `bb7305f1`, plain; 26789 | 35.9 | 5.82 | 10.90 | 167; 147; 540 | yes |
| `e1de9f80`, `corrected`; 8470 | 78.3 | 6.99 | 14.74 | 185; **300**; 1,698 | **no** |

Part of the gain in latency since the profiled runs is the benchmark's own, which no longer holds up its clients. How much was not measured.
The two runs that do not count also recomputed slightly fewer answers than the other, such as 1,796 and 1,797 of Q3 against 1,800. That is not traced.

## Faults at the peak, and a higher rate

These are single runs of `corrected` on 32 AMD EPYC cores that ran nothing else. The longest waits are those of requests that went to another node first.

| `--phases outages` | the leader killed | a gateway frozen | a site killed | all workers restarted |
| --- | --- | --- | --- | --- |
| `717e9923`, seed 70000 | not kept | not kept | **20 s**, and 429s; writes' p99 was 5 s half a minute after the return | **65%** of writes unsent after 30 s |
| `717e9923`, seed 70001 | not kept | not kept | **36 s**; 74% of writes unsent after 30 s | **79%** |
| `02db7086`, seed 70021 | **8.2 s**; within limits after 8 s | **3.0 s**; after 2 s | **11.5 s**; 72% | **44%** |

The workers are restarted 41 s after the site's return, so that column includes what the site's loss has left. [A slice's profile](slow-and-cut-off-nodes.md#what-a-restart-costs) shows the cause: to return takes a worker under two CPU-seconds, and here 200 or 600 share the 17 cores that the load leaves.

`02db7086` had a bug that no test had noticed: every delta of a large dictionary failed, and copies travelled whole. Its two minutes of `everything` moved 23.1 MB/s on 18.6 cores, with a p99 of 563 ms for Q1, while the cores waited 234 s for their host.

At 3 million readings a second, `717e9923` moved 11.0 MB/s and failed no request in a minute, but the p99 was 4.0 s for writes and 1.5 s for dashboards. So the highest rate within the limits is no more than the benchmark's 2 million, and 4 million is out of reach on this machine.
Under the profiler the same build took 7.15 MB/s and 14.8 cores at the usual rate, and missed with a p99 of 240 to 266 ms. [Its profile](flat-profile.md) has the roofline.

## The last runs

These ran in turn on 32 AMD EPYC cores that ran nothing else, for 120 s after 30 s of warm-up, and the new binary drove both. No request failed, and no answer was wrong. The final code differs from `e7f3be30` in filling gaps, and in asking a second gateway sooner when commits are slow.

| build, variant; seed | history, s | MB/s | cores | p99 of writes; worst of Q1 to Q4; Q5, ms | counts |
| --- | --- | --- | --- | --- | --- |
| `bb7305f1`, plain; 26598 | 35.9 | 5.60 | 10.33 | 165; 147; 750 | yes |
| `e7f3be30`, `corrected`; 22793 | 60.4 | 6.81 | 14.29 | 175; 224; 1,346 | yes |
| `bb7305f1`, plain; 23992 | 36.8 | 5.57 | 10.52 | 165; 147; 624 | yes |
| `e7f3be30`, `corrected`; 14549 | 62.6 | 6.78 | 14.69 | 187; 240; 1,506 | yes |
| `bb7305f1`, plain; 28678 | 34.8 | 5.54 | 10.52 | 166; 160; 858 | yes |
| `e7f3be30`, `corrected`; 29915 | 62.8 | 6.83 | 15.21 | 186; 229; 1,585 | yes |
| `e7f3be30`, `keyed`, 40 s; 3300 | 50.7 | 5.36 | 8.23 | 159; 143; 592 | yes |
| `e7f3be30`, plain, 40 s; 25566 | 26.8 | 5.41 | 8.23 | **299**; 248; 509 | **no** |

The last row is not traced. Its cores and those of `keyed` waited 34 s in all for their host. The changes to [scans](scans-at-the-peak.md) and to [the history's load](flat-profile.md) were timed only together.

In `--phases outages`, with seed 9607, the longest waits elsewhere were **2.9 s** for the leader, **2.4 s** for a frozen gateway and **11.7 s** for a site, of whose 43,884 requests 2,104 failed. The limits held again 14 and 28 s after the first two, and **not within 30 s** of the site's return. After all workers had restarted, 37,715 of 38,613 requests failed, and waits took up to 44 s. When that ends was not measured.

## The small scale

`1bc329cc` ran on six cores that tests and histories shared, at a load of 60 to 300. No run had quiet cores, and the runs that do not count had p99s of up to 28 s.

| | runs that count | their KB/s | their cores | the others' KB/s |
| --- | --- | --- | --- | --- |
| plain | 1 of 6 | 140 | 1.47 | 141 to 215 |
| `corrected` | 3 of 6 | 203, 207, 212 | 2.04 to 2.24 | 262 to 295 |

Three further runs of each had priority on those cores, beside the tests, and all six count. The plain table took 138, 144 and 148 KB/s on 1.66 to 2.05 cores, and `corrected` 203, 209 and 215 on 1.71 to 2.55.

## What remains

| against the plain run of `bb7305f1` | measured | mark |
| --- | --- | --- |
| `corrected` counts | three times in three, for two minutes | also for twenty |
| its bytes; cores; history | **1.22 to 1.23; 1.38 to 1.45; 1.68 to 1.80** | 1.2; 1.1; 1.5 |
| `keyed`, in one short run: bytes; cores | 0.96; 0.79 | 0.96; 0.8 |
| plain, likewise: bytes over the floor; cores | **1.30; 0.79** | 1.22; 0.7 |

The faults at the peak miss their marks, and matter most. A query that waited for a returning worker's rollup, and did not fold the same rows beside it, is the next step.
Nothing has run at this scale for 20 minutes, with `--values`, with `--corrected-percent 10` or with `--hot-corrections`.
