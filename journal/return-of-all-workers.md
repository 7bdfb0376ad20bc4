# The return of all workers, and of a gateway

## The questions for 21 machines

1. Now that dashboards wait for a slow refresh, how many queries fail after all workers restart, and when is the usual latency back? On one machine the workers' cores decide that, and not the design.
2. Does a gateway that thaws still hold up the others' dashboards under the full load?
3. Does it still do so once a dashboard stays with the wider partial, and what have the repairs of the limits cost the main job?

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

No part is large. Earlier checkpoints can remove some of the second and the fourth, and were made five and sixteen times as frequent. Their own gain was not measured. The first would need the table of series on disk, which is a new format for a fifth of one second.

With 21 returning workers on one core, of which the load needs two thirds, most queries timed out, and the cluster was back after about 52 s. That is about what the arithmetic gives, 21 seconds of work on the spare third of a core. So on one machine it ends, after the workers' number in CPU-seconds divided by the spare cores.

## On 21 machines

The machines and the load are those of [the main job](main-job-on-21-machines.md), with three Q5 a second. The client gives each query 10 s, and has at most 512 in flight. Each column is a single run, and 0.6 was not run again.

| all workers are killed and started | 0.6 | waiting, trials and checkpoints |
| --- | --- | --- |
| queries that failed | 5,002 | 698 |
| workers that were shipped a list of superseded rows | 510 | 28 |
| until the usual latency, s | 27 | 21 |

In the second run the workers' cores were full for 12 s. Their logs had 14,780 folds of over a second, for about 80 refreshes where there should have been 15. A wider partial had lacked some partitions, so each district's dashboard had made a partial of its own, at each gateway. The guess that hedges and the rollup's own fold were most of the waste was wrong.

In the four seconds after a gateway thawed, the other two answered in a mean of 152 and 133 ms, against 130 in calm. Under 0.6 the median of all three had been 1.1 to 1.6 s. The freeze itself, of the hub and leader, raised their means to 550 ms for four seconds.
