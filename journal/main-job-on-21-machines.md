# The main job on 21 machines, after the speed work

**The job still does not count at its full size.** No request fails any longer, and the dashboards take about half as long, but every mark is missed except that no Q5 may fail. None of 230,000 recomputed answers was wrong, but only 14 of them were Q5's.

## The questions, and the method

1. With cheaper scans alone, what still holds up dashboards and writes, and do the early merges stall them? A slice on one machine shows neither, since a refresh waits for the slowest of 200 partitions.
2. With all changes, does the job meet its marks for twenty minutes?
3. What is the highest rate of readings that the cluster carries, and what gives first?

The machines and the load are those of [the table for 0.6](where-the-time-goes.md). **Each figure is from a single run, and 0.6 was not run again in turn.** The hosts were shared: over twenty minutes they took 6% of the median machine's time and up to 16% of a worker's or a gateway's, and in the shorter runs over half of some.

## The marks

The run of twenty minutes is of b3c73f8f.

| | 0.6 | now | mark |
| --- | --- | --- | --- |
| Q5's CPU in the last minutes, ns a row | 10 | **about 6.5** | 2 |
| Q5's median; p99, ms | 1,833; 10,022 | 926; **2,504** | any; 2,000 |
| Q5 that failed, of 3,600 | 176 | none | none |
| dashboards' median; p99, ms | 260; 1,080 | **142; 512** | 130; 250 |
| writes' median; p99, ms | 208; 351 | 164; **288** | any; 250 |
| all bytes, MB/s | 8.32 | **7.91** | 7.0 |
| of which queries; headers | 1.17; 1.73 | 0.65; 1.27 | |
| the floor: two copies at the entropy of the run's data | 4.18 | 4.82 | |
| cores | 86 | 63 | |
| loading the history, s | 99 | **53** | 30 |

## Where the time goes

Shares are the median of the eighteen machines with workers. Limits are by arithmetic, as before.

| phase | took | limit | half; 90%; the last | computing; kernel and sending; disk; stolen; idle | why the last were last |
| --- | --- | --- | --- | --- | --- |
| loading 470 million rows | 53 s, and 47 in two other runs | 10 s | not measured apart | 6%; 6%; 3%; 4%; **82%** | All still wait. The ledger's one thread needs 20 s for the 40 million keys, by a slice. |
| a write | 164 ms; p99 288 | 65 to 95 ms | | as in the next rows | The median held for all twenty minutes. [A slice](latency-between-sites.md) has its steps. The tail was not traced at this size. |
| a dashboard | 142 ms; p99 512 | 35 to 65 ms | | 35%; 11%; 3%; 6%; **45%** | Over spans of two minutes the median was 122 to 149 ms, and 182 in the last. The three in which the hub lost 17% of its time to its host were all over the mark. |
| Q5, minutes 1 and 2 | 0.6 s | 0.07 s | under 1 s | 22%; 10%; 3%; 7%; 57% | |
| Q5, minutes 19 and 20 | 1.5 s | 0.08 s | under 1 s; under 1 s; 1.3 s | 44%; 11%; 2%; 6%; 34% | Three machines were last in 39% of the 945 scans with a fold of over a second. Their hosts took 13 to 16% of their time. |

The workers took 40 cores in the first two minutes and 76 in the last two, where they had taken 60 and 108. If 20 are not for Q5, as on 0.6, a Q5 takes about 18 core-seconds at the end, or **6.5 ns a row**. The busiest machine's nodes took twice the CPU of the idlest's, for the same number of workers.

## The steps

These runs lasted about seven minutes, so their tables are a third as large at the end, and they cannot be compared with twenty. Each linked entry has its changes' own gains, from slices.

| build | MB/s | cores | writes: p50; p99, ms | dashboards | Q5 | failed | loading, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| [cheaper scans](scans-of-young-rows.md) alone | 8.96 | 58 | 225; 513 | 362; 2,150 | 1,085; 3,081 | none | 99 |
| with most of the changes to [latency](latency-between-sites.md), [stragglers](stragglers.md), [bytes](bytes-of-scans.md) and [loading](loading-across-sites.md) | 7.88 | 53 | 165; 592 | 177; 1,047 | 790; 2,339 | 1 of 1,260 Q5 | 47 |
| with all, and the trial below | 7.94 | 46 | 166; 307 | 139; about 495 | 610; 1,686 | none | 47 |

So cheaper scans alone did not help the dashboards. The floor of bytes was 4.6 to 4.8 MB/s in these runs, and 4.18 in that of 0.6. Queries moved 0.62 and 0.53 MB/s in the last two, for 1.17, and headers 1.30 and 1.39, for 1.73.

**A trial of where scans run.** The last build changed between three placements every 40 s, so that all met the same hosts. These are medians in ms, in three turns.

| scans ask | Q1 | Q5 | verdict |
| --- | --- | --- | --- |
| their gateway's site, as ever | 122, 140, 127 | 528, 656, 704 | Kept. |
| any site but the hub's | 119, 130, 117 | 405, 467, 528 | It took 8% less CPU, and is worth building properly. The dashboards gain little, and it was not tried beside faults. |
| one fixed replica of each partition | 223, 125, 183 | | The choice followed the machines by accident, so this does not judge the idea. |

The trial's patch was not committed.

## The highest rate

Four clients sent **8 million readings a second** for 40 s, with an hour of history and 20 Q5 a minute. No write failed, and no checked answer was wrong. With the warm-up's backlog the cluster saved 9.5 million a second.
It moved 33.6 MB/s, or 3.5 B a reading, on 66 cores. After the first ten seconds the writes' median was 180 to 190 ms, and over the whole run their p99 was 5 s.

**The dashboards give first.** Their median was 1.2 s, and 36% of them were refused with a 429, as were 4 of 12 Q5. The workers' machines spent 25% computing, 17% in the kernel and 7% on disk, and were 43% idle. **Why is not traced,** and no rate between 5 and 8 million was tried.

## What stands in the way

- **Q5's CPU is the stored format.** A tile of corrections stores a length for every series of its block, and each scan numbers the meters again. [The profile](scans-of-young-rows.md#what-stands-in-the-way) of a merged shard has no line over 7%.
- **Q5's p99 follows its CPU, and its six machines.** The median grew from 0.6 to 1.5 s with the table, while a third of the cores were still idle. The trial above cut the median by a quarter.
- **A dashboard waits for the slowest of 200 partitions, and for one hub.** Its median met the mark in four of the ten spans. That stolen time makes the p99 is likely and not shown: even the best two minutes had 28 seconds with a slow request. No run had hosts to itself.
- **A write at a far site takes about 170 ms in its steps,** of which the beat is 55. That leaves 80 ms for a late core or a late sync. A shorter beat costs bytes.
- **The bytes are mostly copies:** 5.41 MB/s for a floor of 4.82. The mark leaves 1.6 for the rest, which takes 2.5. Half of that is headers, with each call at TCP's three packets, and [the options](bytes-of-scans.md#what-is-left) come to 0.2 MB/s.
- **Loading claims 40 million keys through one thread** of each ledger. Part of its gain is the benchmark's client, which now compresses its batches and keeps more in flight.
