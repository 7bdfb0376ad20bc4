# The return of all workers, and of a gateway

**The mark is missed.** After all workers restart, the usual latency is back in 20 s, where the mark is 10 and release 0.6 took 27. Dashboards wait and are no longer refused, but 1,705 queries still fail, nearly all at their timeout. A gateway that thaws no longer holds up the others.

## The questions for 21 machines

1. Now that dashboards wait for a slow refresh, how many queries fail after all workers restart, and when is the usual latency back? On one machine the workers' cores decide that, and not the design.
2. Does a gateway that thaws still hold up the others' dashboards under the full load?
3. What does each later change gain for the restart, and what have the repairs of the limits cost the main job?

## What a worker redoes

On one machine, with partitions at their true density, a worker that had run for a minute took 1.1 CPU-seconds for its return. Stacks could not be unwound, so each sample went to the nearest named function of its thread.

| work | share |
| --- | --- |
| the resolver learns the series and the newest keys again | 20% |
| folds of rollups, memos and key dictionaries | 19% |
| caching the log as blocks, and verifying it | 13% |
| searches for corrections since the last checkpoint | 8% |
| the ledger, the network and planning | 8% |
| not attributed, which includes the ordinary load | 32% |

No part is large. Earlier checkpoints can remove some of the second and the fourth, and now come after a fifth and a sixteenth of the work. Their own gain was not measured. The first would need the table of series on disk, which is a new format for a fifth of one second.

With 21 returning workers on one core, of which the load needs two thirds, most queries timed out, and the cluster was back after about 52 s. That is about what the arithmetic gives, 21 seconds of work on the spare third of a core. So on one machine it ends, after the workers' number in CPU-seconds divided by the spare cores.

## On 21 machines

The machines and the load are those of [the main job](main-job-on-21-machines.md), with three Q5 a second. The client gives each query 10 s, and has at most 512 in flight. Each column is a single run, and 0.6 was not run again.

| all workers are killed and started | queries that failed | the longest write, s | until the dashboards' usual latency, s | folds of over a second |
| --- | --- | --- | --- | --- |
| release 0.6 | 5,002 | 16 | 27 | |
| 1: queries wait, hubs have a trial, checkpoints come sooner | 698 | 10 | 21 | 14,780 |
| 2: dashboards stay with the wider partial, and all other repairs of the limits | 1,167 | 8.4 | 21 | 7,591 |
| 3: a refresh is timed by its silence, and batches await a listing of moved meters for 10 s | 518 | 21, and 6,236 were never sent | 18 | 6,103 |
| 4, as committed: the same, with 2 s again | 1,705 | 8.5 | 20 | |

No recomputed answer was wrong. In run 3 the hosts took up to a third of some machines' time, so it compares badly. About 30 workers were shipped a list of superseded rows, where 510 had been.

- **In run 1** the workers' cores were full for 12 s. About 80 queries had many slow folds, where 15 refreshes and the scans should have. A wider partial had lacked some partitions, so each district's dashboard had made a partial of its own, at each gateway. The guess that hedges and the rollup's own fold were most of the waste was wrong.
- **Run 2** halved those folds and gained no time. Refreshes were cut off after 2, 4 and 8 s, which cancelled most of their folds. The ledger's traffic had also doubled. The likely cause is that batches now await the listing for 2 s in place of 10, and then look their keys up.
- **Run 3** changed both at once, which was a mistake. Dashboards were served again after 11 s, but writes stalled for twice as long. So the listing in pages may be slower for 600 workers at once than the whole one was. That was not measured.
- **Run 4** kept the short wait, since saving comes first. It shows no gain from timing a refresh by its silence, and was the worst of the four for dashboards.

The next things to try are to time the listing in a crowd, and to hold scans back while refreshes are late. Over twenty Q5 ran during the return, and ended before the dashboards did.

In the four seconds after a gateway thawed, the other two answered in a mean of 152 and 133 ms, against 130 in calm. Under 0.6 the median of all three had been 1.1 to 1.6 s. The freeze itself, of the hub and leader, raised their means to 550 ms for four seconds.

## What the repairs of the limits cost the main job

`bench --scale small --variant corrected --phases everything` ran on one further machine of eight cores, in turn and with three seeds. All six runs count. The later mends of the checks' finds are not in it, and no repair was measured by itself.

| | 527362fc | 78350ce3 |
| --- | --- | --- |
| KB/s | 203.9, 211.4, 211.9 | 204.1, 214.2, 209.1 |
| cores | 1.47, 1.44, 1.40 | 1.43, 1.44, 1.58 |
| writes' p99, ms | 145, 141, 140 | 141, 140, 146 |
| Q1's p99, ms | 129, 120, 124 | 123, 122, 127 |
| Q5's p99, ms | 217, 202, 152 | 269, 217, 220 |

Only Q5's p99 is worse in all three. It rests on few queries, and its median is about the same.
