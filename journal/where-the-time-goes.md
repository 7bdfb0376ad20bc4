# Where the time goes at the full size, for release 0.6

**At its full size the main job does not count.** The published runs have one machine, two minutes and one Q5 a minute. With 30 ms between sites and the benchmark's three Q5 a second, dashboards take four times their limit, and by the twentieth minute half of Q5 time out. No checked answer was wrong.

## The questions, and the method

One machine could not say whether the job counts for twenty minutes, whether it recovers from large faults when it has cores to spare, or where its rate ends.

These are single runs of f9352a16 with `corrected`. The 600 nodes ran on 21 virtual machines of eight AMD EPYC cores, in three sites with a round trip of 30 ms. Three had a gateway each, and eighteen had 33 or 34 workers with `cores = 4` and `threads = 2`, on one disk. Traffic passed through tunnels that use the machines' own cores, and processors may differ by a factor of two.
Shares come from each machine's `/proc/stat`, and are the median of the eighteen. Limits are by arithmetic.

## The table

| phase | took | limit | half; 90%; the last | computing; kernel and sending; disk; idle | why the last were last |
| --- | --- | --- | --- | --- | --- |
| loading 470 million rows | 99 s | 10 s: 1,700 core-seconds on 168 cores | not measured apart | 5%; 7%; 3%; **80%** | All waited. The plain table took 93 s, and 27 s on one machine, so a window over the round trip is the suspect. |
| a write, over twenty minutes | 208 ms; p99 351 | 65 to 95 ms: a copy, a round of consensus, and the way to the leader | | as in the next rows | The beat of 100 ms buys bytes. The editor's batch takes 2 s. |
| a dashboard, minutes 1 and 2 | 215 to 285 ms | 35 to 65 ms: a read of the ledger, and a refresh | | 33%; 15%; 3%; **45%** | With 20 Q5 a minute it takes 135 ms. So scans hold it up while half of the cores are idle. Not traced. |
| a dashboard, over twenty minutes | 260 ms; **p99 1,080** | the same | | | A refresh waits for the slowest of 200 partitions. |
| Q5, minutes 1 and 2 | 1.1 to 1.5 s | 0.07 s: 0.65 billion rows at 1 ns on 144 cores, and two round trips | under 1 s; under 1 s; 1.5 s | as above | Two of the 18 machines were last in 53% of the slow queries. One also had a voter, and the other lost time to its host. |
| Q5, minutes 19 and 20 | 8.7 to **over 10 s** | 0.08 s, for 2.8 billion rows | under 1 s; 1.6 s; 4.8 s, a minute earlier | 67%; 16%; 1%; 14% | The busiest machines were at 95%, and the idlest at 67%. |
| all workers restart | 27 s until the usual latency | about 3 s, which one partition takes | 20 s; 40 s; 84 s, roughly | 45%; 18%; 1%; 31% | Each worker spent 2.4 CPU-seconds on its return. |

A fold is logged only if it takes a second, so the tail of Q5 is the median over such queries. A worker counts as back once it has spent nine tenths of its extra CPU.

| run | MB/s | cores | writes: p50; p99, ms | worst dashboard | Q5 | failed |
| --- | --- | --- | --- | --- | --- | --- |
| twenty minutes, three Q5 a second | 8.32; the floor is 4.18 | 86 | 208; **351** | 268; **1,099** | 1,833; **10,022** | 176 of 3,600 Q5 |
| the plain table likewise, for one minute | 5.91 | 35 | 171; 225 | 140; **262** | 418; 861 | none |
| 5 million readings a second, 20 Q5 a minute, an hour of history, for one minute | 18.3 | 56 | 213; **4,605** | 237; **1,363** | 1,236; **2,228** | none |

In the last run the warm-up's backlog took the first ten seconds. After it the medians were 200 to 230 ms, and half of the cores were idle. So the highest rate was not reached.

## What Q5 costs

Workers took 24 cores with 20 Q5 a minute, and 60 with 180, so one Q5 took about 14 core-seconds at first. In the last two minutes they took 108, or about 29 for each: **10 ns a row,** where a compacted plain partition takes 2.2.
So about 9 core-seconds go with the 40 million series, and 7 ns with each young row. A profile of one machine was flat, with no function over 2.4%. [scans-at-the-peak.md](scans-at-the-peak.md) has the parts: 70 µs for each copy in the log, and lengths, presence and bounds for each series of each young tile.

Queries moved 1.17 MB/s, and 0.26 on the plain table. Headers took 1.73 MB/s, and 1.06.

## A slice on one machine

Three partitions at their true density ran twice side by side, with one and with 181 Q5 a minute: `bench --scale full --variant corrected --nodes 9 --collectors 300 --phases everything --warm-up-seconds 600 --seconds 120`. Other work shared the machine.
One Q5 took 23 ns a row there, its gateway's share included, so a slice does show the scan's cost. **It does not show the dashboards' delay:** their median was 107 ms in both. That needs shared cores, or the tail of many partitions.
Writes had a median of 145 ms and a p99 of 233, with no delay between sites. So the beat probably leaves them no slack for a round trip of 30 ms.

## Faults at the peak

These had 20 Q5 a minute. Of 460,000 writes none failed, and none of 127,000 recomputed answers was wrong.

| event | what clients saw |
| --- | --- |
| a site loses power for 40 s | No request failed, and the medians held. The longest waits were 12 s, which fits the client's timeout of 10 s at the dead site. |
| it returns | Some dashboards waited up to 3.7 s, for five seconds. |
| all workers are killed and started | **5,002 queries failed** within 20 s, with a 503 or a 429. Writes waited up to 16 s. The extra work was 1,530 core-seconds, so the 17 spare cores of one machine would need 90 s at least. 510 workers were shipped a list of superseded rows, although their disks were whole. |
| afterwards | The leader had moved from n0 to n2. The medians **stayed** at 195 ms for writes and 170 for dashboards, where they had been 167 and 135. Not traced. |
| a gateway is frozen for 15 s | The client's own limit of 512 requests in flight hid the others' latency. For four seconds after the thaw, the dashboards' median was 1.1 to 1.6 s. Not traced. |

The log said "the cluster needs an operator" twice, for workers that waited for a core, and took it back ten seconds later.
