# The regional scale on one machine

**It loads in 347 s where the aim is 180, moves 20.3 B for a reading where the aim is 9, and does not count.** No request failed, and no answer was wrong. `national` was not run.

## What the load spent its time on

A *slice* has three of the 33 partitions at their true density: `cluster up --nodes 9`, and `bench --cluster DIR --scale regional --collectors 45000`. These are single runs of `becfa041` on six cores of a busy machine, under the profiler.

| | loaded in | resolvers' CPU |
| --- | --- | --- |
| the usual memory | 157 s | about 400 s, or half of all |
| `memory_bytes` 2.7 times as large | 108 s | 21 s |

A partition has about 750,000 series, and their table could take 24 MB. All had the same newest time, so all were forgotten. Each block and each logged batch was then searched for all the keys of a step.
The table now has 64 MB, which by arithmetic lasts for 1.8 million series. Beyond that the search is as slow as it was.

On seven quiet cores `d69fee6e` loaded the slice in 60, 59 and 67 s. `becfa041` ran beside it, and three times did not finish the load and 70 s of phases within 215 s.

The rest is flat, at about 4 ms for a batch: a fifth in the gateway's intake, a fifth in the kernel and the runtime, and a tenth in applying the log on six replicas. The whole scale has eighteen.

**A wrong guess.** In a run that got only 2.5 cores, checkpoints of the ledger took a tenth of the CPU. They come every two seconds however slow the load is, so at speed they take 3%. That run also had 123 hand-overs of the leadership in seven minutes.

## The whole scale

This is one run of `d69fee6e` on 32 cores of an AMD EPYC that ran nothing else: `bench --scale regional --phases dashboards,everything,catch-up --warm-up-seconds 20 --seconds 70`. Twenty minutes were not tried. Between 9 and 41% of the machine was idle during the load.

| phase | MB/s | of which ledger; copies; queries; feed | cores | p99 of writes; dashboards; lookups; Q5, ms |
| --- | --- | --- | --- | --- |
| `dashboards` | 1.69 | 0.61; 0.38; 0.15; 0.11 | 8.0 | 179; **528**; none; 476 |
| `everything` | 2.19 | 0.65; 0.38; 0.24; 0.16 | 13.8 | **350**; **2,929**; **357**; 885 |
| `catch-up`, 1.06 million readings a second | 4.60 | 0.64; 2.72; 0.38; 0.10 | 16.9 | **397**; **1,454**; **513**; **2,044** |

The medians of all but Q5 are 95 to 129 ms. A lookup adds 245 B and **2.8 ms** of CPU. The limits are missed in about nine seconds of each phase:

- In the later phases, seconds 10, 30 and 50 are slow, for 0.3 to 2 s. That is the rhythm of the editing producer, whose batch has corrections for all partitions.
- The first three seconds of `everything` took up to 3.6 s, and two moments of `dashboards` over a second.
- The leadership was handed over 23 times in the run, because [leading made each leader seem slow](bugs/ledger/each-leader-hands-over.md). That is mended.

The eighteen replicas of the ledger alone take 7.3 B for a reading, headers 5.2, and copies 4.5. So 9 B needs fewer replicas and fewer packets. One replica in each site was not tried, and by arithmetic would leave about 15 B.

## What keeps it from its limits

This is one profile of `717e9923` on a slice, with its share of the lookups: `bench --scale regional --nodes 9 --collectors 45000 --lookups-per-s 180 --queries-per-s 100 --phases everything`. Other programs shared its six cores, so only its CPU times count. The whole scale was not run again.

| | CPU in the slice | by arithmetic for 33 partitions |
| --- | --- | --- |
| an editor's batch of about 750 corrections, in the resolvers | 0.35 to 0.9 s, or at least 150 µs for a correction on a replica | 4 to 10 s |
| the scans in the same second, above their usual 0.2 s | 0 to 0.9 s; one of the two largest was an ad hoc query, and the other mostly a key dictionary's | up to 10 s |
| a lookup's scan | 1.5 ms, of which 0.5 for masks | 3 cores |

The run leaves 18 cores free, so each such batch is 0.2 to 1.1 s of them, and every dashboard needs every partition. That fits the stalls, and is over the limit of 250 ms.
Three quarters of the resolver's time were point reads, and most of those the making of a block's [guide](point-reads.md), since an editor's few corrections each meet another block. Guides that are stored with their segments would spare that, and were not built.
