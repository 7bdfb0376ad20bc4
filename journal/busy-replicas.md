# A scan goes where there is room

**The problem.** On 101 machines a site was lost under the full load. Writes and dashboards went on, but 103 of the next 192 ad hoc scans timed out, though the workers used only 55 of their 126 cores.
The logs showed why. One machine was slower than the rest, and its seven workers took longer for a scan than the time until the next. Every scan of that site's gateway waited for them, while their replicas in the
other site had cores to spare. They answered probes and made progress, so they were never hedged. Losing only a gateway had already shown it: 5 to 9 s for a scan, while a whole site's workers stood idle.

## Options

| | |
| --- | --- |
| Let a probe say *busy*, and hedge. | Both replicas then scan. Two long questions would each be run in all three sites. And the doubt would send the dashboards away too. Not built. |
| Spread scans over the replicas at random. | Two thirds of their bytes would always cross sites, and the slow machine would still get its share. Not built. |
| **Let a busy worker decline.** | Chosen. |

A worker that has had a scan in hand for half a second replies to the next with nothing, if the asker says that another fit replica is left. The last one must take it. So no work is done twice,
an idle cluster pays one flag, and a full one two round trips for each piece. Waves, rounds and folds that a rollup serves are never declined for that reason.

The same failures in the same order, one run each, 32 s a phase. One of the workers' machines was exchanged in between, though not the slow one.

| Q5: p50 / p99 in s, and failures of 96 | before | after |
| --- | --- | --- |
| a gateway is killed | 0.8 / 5.3 | 0.8 / 2.0 |
| it comes back | 0.6 / 9.1 | 0.7 / 1.6 |
| a site is lost | 8.7 / 11.7, 43 failed | 0.9 / 3.0 |
| on two sites | 10.0 / 10.1, 60 failed | 1.0 / 2.7 |

**What is left.** A worker with many cores declines as readily as one with two. The second choice is always the same replica, so the third gets work only when that is busy too.

## Taking over in fewer round trips

A replica in another site that takes over a wave from a frozen worker had to fetch the question's wording from the gateway, and then the strays of each directory, one after another. It now
fetches them together. The longest wait when a worker freezes stayed at 310 to 350 ms, against 341, so this did less than we reckoned.
