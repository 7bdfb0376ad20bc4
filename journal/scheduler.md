# One scheduler

**The problem.** At five times the ad hoc load that four cores carry, 3% of that was answered, and the dashboards' p99 was 6.7 s. With 4,000 backlogs it was 1.0 s.
Each worker took 256 folds and gave them steps in turn, so all grew old together. Each refused by itself, so a query had to be lucky at every partition. Batches went in order of arrival.

All figures are from `tests/promises/benchmarks/`: nine nodes on four pinned cores at a raised priority, on a machine whose other cores were compiling (a load of 17 to 140 on 32).
They are single runs. The calm p99 varied by 10% between runs, and the carried rate of scans by 20%.

## The shape

| piece | why so |
| --- | --- |
| A task-local [`Work`](../crates/host/src/work.rs) has the class, a rank and a CPU meter. | About a hundred calls ask for a core, and none had to change. A spawned task inherits it only when told to, since many outlive the request that starts them. |
| One [line](../crates/host/src/budget/line.rs): class, then fair queueing by client, and every eighth turn to the oldest. | Ageing by deadline was the first plan. But in an overload everything is past its deadline, and the order is then that of arrival again. A share needs no clock. |
| A client's portion lies in the same books as its budget. | It replaced four kinds of share for a token or a holder, and the semaphores for cores and shuffles. A waiter whose client is full holds up nobody. |
| [`Scheduled`](../crates/query/src/scheduled.rs) wraps every call of a query. | It costs a refresh a byte each way, and a new kind of call cannot forget it. |

## Scans

The gateway must know what a scan is before it has run. The rows that a fragment spans do not tell, since a view or a key index may serve it. Workers could say, but that costs each scan a round trip.
So the gateway [learns](../crates/query/src/gateway/scans.rs) each shape's CPU time for a row. A shape that it has never seen is judged by its rows.

Admission alone mended the goodput, but not the dashboards. These are short runs, with a timeout of 6 s:

| a scan's merges and encoding run | eight clients: scans a second, dashboards' p99 in ms | five times the load: the same |
| --- | --- | --- |
| before, with no admission (full run) | 25.9, 280 | 0.8, 6,717 |
| at full priority | 28.7, 262 | 24.1, 441 |
| at a low priority, if that node is scanning | 30.4, 237 | 28.5, 411 |
| the same, with `SCHED_IDLE` in place of a niceness | 28.1, 268 | 19.8, 563 |
| the same, with two scans a gateway in place of four | 25.2, 240 | 21.1, 374 |
| **always at a low priority** | 18.8, 83 | 17.2, 143 |

We had guessed that the scans' own threads were in the way. It was their merges at the gateway. The last row carries a third fewer scans. Probably that is because quick dashboards share fewer refreshes, and so take more of the cores; we did not take it apart.
Low priority has a [known trap](overload.md#what-starts-a-stall), so a node whose short step has [starved](../crates/host/src/starvation.rs) keeps them at full priority for five seconds.

By the time of the full run, the ledger's longer beat had raised the calm p99 to 125 ms. Eight clients were answered 19.6 times a second.
Twice that rate gave 85% of it and a p99 of 230 ms, and five times gave 77% and 152 ms. No dashboard or write was retried. An admitted scan then waits 10 to 16 s, which is half of its timeout.

## Backlogs

| window | backlog batches a second | dashboards' p50 / p99, ms |
| --- | --- | --- |
| before (full run) | 2,300 | 263 / 1,003 |
| one, over the copies, as narrow as 2 | 1,953 | 138 / 443 |
| the same, as narrow as 1 | 1,969 | 98 / 299 |
| a second one for old rows, through the commit, with 40 ms of slack | 1,447 | 70 / 186 |
| **the same with 30 ms** | 1,307 | 57 / 142 |

Nine nodes with one copy each still fill four cores, so no window over the copies is narrow enough. One that lasts through the commit is, and the delay of commits is what dashboards feel too.
It binds only old rows, so a cluster that is merely slow does not refuse live batches.

A refusal at once was a wrong guess here, by arithmetic: 4,000 producers that come back twice a second would cost more than their batches. A backlog therefore waits up to 8 s.

The same producers send live batches and backlogs, so a producer's name cannot tell them apart. The times of the rows can. What is left is a *late* live batch of a producer that has a backlog: it waits with that, for seconds.
The benchmark has 5% of those, so its p99 for all writes is worse than before, and it shows new readings on a line of their own.

Those runs were with a tick of 35 ms. With the beat of 100 ms, batches that fill the window commit by the express lane, and two full runs, at a load of 120 to 150, were worse:

| calm p99, ms | the storm's, of dashboards | of new readings | backlog batches a second, and beside 100 producers | elections |
| --- | --- | --- | --- | --- |
| 134 | 678 | 310 | 1,204, or 78% | 0 |
| 123 | 907 | 304 | 938, or 55% | 0 |

That is within the benchmark's marks, and short of three times the calm and 80%. The cores were full at half the former rate, so a batch now costs more: by a guess, in small rounds of consensus and in 7,000 to 14,000 refusals. That is the next thing to profile.

## Memory

Requests draw on one pool. Each use keeps a limit, is guaranteed half of it, and borrows the rest. Groups in memory may thus take twice what they could.
Doing without limits, as switches do with a threshold on the free memory, would have deleted the table. But each limit answers a flood that once shut others out, and none of those holders can be made to give memory back. Not built.

## The log of queries

An ordinary table would have made each minute's log a batch, which moves snapshots, backups and the bytes of an idle cluster. So each gateway keeps its own, and a query gathers them.
The price is that a gateway that is down takes its log with it, and that one which is killed loses a minute.

## Restarts

A worker read its whole disk before the cluster was healthy. A note from a clean stop now vouches for the files whose change time is older than it, so a folder that was copied or edited is still read.
With 800 MB, the cluster was healthy 0.7 s after the start, three times of three. After a kill it took 3.2 s. A file that was damaged during the stop was mended first.

## `bench --greedy`

We ran the old binary under `perf`, and 3 of 259 statements failed.

- One "went on after its timeout", at 1.0 cores of 0.8. Every sample above the usual 0.36 was a compaction of the *bystanders'* table, which its replicas begin together, and which grows with the run. The statement had stopped.
  Flushes and compactions now have threads of their own, named `upkeep`, and the check leaves those out. Limits, workload and timing are as they were, and a query's threads all count.
- Two had a batch wait over 250 ms. In one, no process of the cluster, sandboxes included, got a sample for 200 ms, so the machine had taken the cores. The other was not traced.

The mended check has not yet passed a whole run. Ours was stopped after 88 statements, of which 10 or more failed for another reason: since the ledger's beat was changed, the bystanders alone take 0.6 to 0.9 cores.
Three writers that pause 20 ms now get 105 to 111 batches a second for 0.54 to 0.66 cores, where they got 44 to 86 for 0.29 to 0.38. We first blamed the express lane for prompt producers, but producers with ever new names cost as much.
