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

### Between far sites

With 30 ms between sites and 200 late batches a second, the loss of the leader's site made those wait up to 5.9 s, and 71 got a 429, on 1.8 of four cores. Commits took a round trip longer from then on, which the window took for a queue.

| option | verdict |
| --- | --- |
| Take the present time for the best whenever the window is at its narrowest | Nodes would take turns to do so, and each turn would add 30 ms of queue. Not built. |
| Forget the best time when the leader or the gateway changes | Workers do not know the leader. Not built. |
| **A slack of 30 ms or the best time, whichever is more** | Chosen. A batch takes two far round trips at least, and a failover adds two at most. Near sites are as before. |

In the one usable run since, the late batches waited 1.04 s at most after that loss, and none was refused.

### Measured again

Neither benchmark has had a quiet machine, and nothing was changed for them. These are single runs at a load of 40 to 180, with a calm phase of 8 s for the backlogs:

| benchmark | dashboards' p99, times the calm | new readings' | goodput | the generator's own lag, ms |
| --- | --- | --- | --- | --- |
| scans, at five times the load | 1.2 | 1.1 | 96% | 36 |
| backlogs, for 20 s | 2.8 | 2.5 | 90% | 48 |
| backlogs | about 4 | about 2.8 | not noted | 202 |
| backlogs, with a starved generator | about 2 | 2.0 | 84%, of a third the rate | 263 |
| the same | 27 | 3.2 | 121%, of a third the rate | 3,839 |

The 96% is of only 11 scans a second, so it says more of the machine than the 77% did. In the third row no dashboard took over 335 ms until the storm had ended, so the tail may be the generator's, as it gathers its results.
The two storms whose elections we noted had none. A profile of the storm is flat: no part has a tenth.

## Memory

Requests draw on one pool. Each use keeps a limit, is guaranteed half of it, and borrows the rest. Groups in memory may thus take twice what they could.
Doing without limits, as switches do with a threshold on the free memory, would have deleted the table. But each limit answers a flood that once shut others out, and none of those holders can be made to give memory back. Not built.

The table has since gone all the same. The pool's size was the memory less a list of shares, kept by hand. The first share that was added afterwards, of key directories, was left off that list. Nor did the list know a node's roles or settings.
Now the [pool](../crates/host/src/budget/pool.rs) is all of `memory_bytes`, and a node sets aside the actual sizes of the caches that its roles have. One rule, a sixteenth, limits each kind of request.
No default has changed, so this gains no speed. Caches still have fixed sizes, which are now the defaults of their own configurations: an idle one lends nothing.

## The log of queries

An ordinary table would have made each minute's log a batch, which moves snapshots, backups and the bytes of an idle cluster. So each gateway keeps its own, and a query gathers them.
The price is that a gateway that is down takes its log with it, and that one which is killed loses a minute.

## Restarts

A worker read its whole disk before the cluster was healthy. A note from a clean stop now vouches for the files whose change time is older than it, so a folder that was copied or edited is still read.
With 800 MB, the cluster was healthy 0.7 s after the start, three times of three. After a kill it took 3.2 s. A file that was damaged during the stop was mended first.

## `bench --greedy`

We ran the old binary under `perf`, and 3 of 259 statements failed.

- One "went on after its timeout", at 1.0 cores of 0.8. Every sample above the usual 0.36 was a compaction of the *bystanders'* table, which its replicas begin together, and which grows with the run. The statement had stopped.
  For a while the check left out the threads of flushes and compactions. That made it weaker, and is undone.
- Two had a batch wait over 250 ms. In one, no process of the cluster, sandboxes included, got a sample for 200 ms, so the machine had taken the cores. The other was not traced.

The next run was stopped after 88 statements, of which 10 or more failed for another reason: since the ledger's beat was changed, the bystanders alone take 0.6 to 0.9 cores.
Three writers that pause 20 ms now get 105 to 111 batches a second for 0.54 to 0.66 cores, where they got 44 to 86 for 0.29 to 0.38. We first blamed the express lane for prompt producers, but producers with ever new names cost as much.

A profile was flat, with a quarter in switches of threads. Counting told more: the ledger made 90 to 110 entries a second, where it had made 29.
The writers' pause is over half a short beat, so they passed for a steady load and the beat grew long. It is also under 35 ms, so they then passed for producers that wait, and each batch took the express lane alone.

| option | bystanders' cores |
| --- | --- |
| before | 0.63 to 0.78, and up to 1.0 on a busier machine |
| two threads for sockets in place of eight; one | 0.60 to 0.64; 0.47 to 0.52 |
| **such a *paced* commit counts against a steady load, so the beat stays short** | 0.35 on average |

The price is that these producers are back to a batch for each short beat, 28 a second in place of 37. One that pauses under 12 ms is as quick as before.

A whole run then passed with the original check, at a load of 120 to 150: no harm in 259 statements. The worst were 0.7 cores of 0.8, 219 ms of 250, and 567 MiB of 640.
The margin is thin. With no greedy statement at all, the bystanders reached 0.70 cores for half a second in eight minutes, probably as all replicas compact or seal at once.

### Three more causes

*This is about work that was [never released](unreleased-work.md).*

A later run, at a load of 70 to 200, had harm in 3 of 259 statements, and two more came to the very limit of 0.8 cores.

| seen | cause | now |
| --- | --- | --- |
| Two known statements with 300 computed texts took a node to 4 GB. | A sort kept texts as dictionaries, which passed for small, and then spelled out a whole slice. | The case `query/many-computed-texts-outgrow-memory` guards its fix. |
| 672 MiB of 640 | Probably the measure. A child shows its parent's memory until it has loaded its program, and the check read the memory first and the name second. Alone, that statement took the node to 304 MiB, and a starting child showed the same figure in four tries of four. | The name is read first. |
| 0.8 cores after a large `GROUP BY` | A cancelled aggregation went on for a second, in case a shuffle claimed it. That is exactly the check's grace. | It goes on for 250 ms, and is kept paused for the rest. |

## Priorities

*This is about work that was [never released](unreleased-work.md).*

Three tokens with twelve clients each, of low, normal and high priority, got 24, 33 and 132 scans in 20 s (`benchmarks/priorities-share-scans.py`). The shares should be 1, 4 and 16.
Every eighth turn went to the oldest waiter, which is always of the lowest priority. That turn now goes to the oldest waiter's *class*, in fair order, and they got 14, 59 and 237.

## The storms, once more

*This is about work that was [never released](unreleased-work.md).*

Compilers still shared the four cores. One run of the scans kept the dashboards' p99 at 2.0 times the calm at twice the load, and 1.4 at five times, with 21 scans a second where eight clients had got 14.

| backlogs | dashboards' p99, times the calm | new readings' | goodput | cores that the nodes got | elections |
| --- | --- | --- | --- | --- | --- |
| before the changes above | 7.0 | 6.2 | 105% | 1.9 | 1 |
| after | 11.6 | 10.5 | 140% | 1.3 | 0 |
| after, as the machine's load rose | 7.1 | 6.2 | 36% | 2.3 | 0 |

So the aim of three times is missed, and the last run broke the benchmark's own mark of 50%. The slow requests came in bursts of some seconds. We could not tell how much of that is the storm's.
