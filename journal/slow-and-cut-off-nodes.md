# A slow leader, and a gateway that is cut off

## The slow leader

A leader that was stopped for 45 ms of each 50 took the median of dashboards at the other gateways from 39 to 228 ms, and was never replaced. Any message from it ended a doubt.

| option | verdict |
| --- | --- |
| Followers compare the leader's reply times with each other's | They do not talk to each other while all is well, so it costs messages, and a far leader would look slow. Not built. |
| Each node measures how late its own timers fire | Chosen. It costs no message, and distance does not show in it. A slow link does not either. |

The figure is the median of about three seconds' samples, so one freeze counts for nothing. The pauses between samples are primes: the leader's own period of 250 ms is a multiple of the usual periods of throttling, and would always wake just in time.
A node is slow at 10 ms, if that is also four times the lag of most others, so a machine that is overloaded as a whole holds no election.

In `tests/promises/benchmarks/slow-leader-stays.py` the leader is now replaced in both phases, and the other nodes' medians are 101 and 78 ms, against 75 and 87 ms just after each.
That is one run of a debug build on a busy machine, whose calm phase (263 ms) was too noisy to be the measure.

## The gateway that is cut off

It held every write for up to 26 s, and its site's workers took it for alive. It now probes the voters while its leader is silent, and after twelve failures in a row refuses within half a second, and tells its workers.
Any answer counts, also from a voter that is catching up, since no other gateway would do better during an election. Writes that are sent to the cut site from ten seconds on succeed elsewhere within 3.2 s, retries included.

The first version sent all queries away too, and dashboards then succeeded elsewhere within 1.5 s. Seed 210000 objected: `on_unreachable = wait`, the default, promises a 503 only at the timeout, and the checker holds a gateway that is itself cut off to that.
So queries that ask to wait are still held, and only the others are sent away. Changing that is one condition in `Statement::begin`, but it is a change of the interface.

### Default queries too

Holding the default queries left all 100 dashboards of the cut site waiting for 30 s. They are now sent away after two seconds of silence, if the gateway's own site still answers, and succeed elsewhere within 0.9 s, retries included.
A gateway that hears nobody at all cannot presume that anyone serves, and that is the case of seed 210000, so it holds them as before. The checker is unchanged.

A refused connection had counted as silence, so a restart of the other voters sent writes away with nowhere to go. It now counts as an answer.
A grace of 100 ms was too short: the first request after a cut had healed was refused before the next probe. Probes now come every 100 ms in a cut, and requests wait 200.

## The slow relay

Workers sent their commits to their site's gateway even while it ran a tenth of the time. After a call of 150 ms a worker now asks three gateways for their lag, and goes round one that is slow until it no longer is.
In `slow-gateway-holds-its-site.py` the median of that site's writes was 66 ms, against 73 in the calm. Before, it was nine times the calm.

## The gateway that hears nobody

It held default queries only because the history check demanded that. A gateway that is alone in its site already sent them away, so the test of the site's other nodes told nothing, and is deleted.
The check now allows that one refusal, at a gateway that has been struck for two seconds, and `a_gateway_that_hears_nobody_sends_waiting_queries_away` demands it.
With `ALONE=1`, that gateway's dashboards succeed elsewhere within 1.05 s, retries included, and within 3.8 s at the start of the cut.

The change showed that a stopped node of the simulated network reset new connections, where a real one refuses them. So a restart of all other nodes looked like a cut there.

## Two regressions that were none

In `bench --faults`, one or two requests failed when a worker was killed, and the slowest with a frozen worker had risen from 392 to 1,556 ms. We ran each fault three times, and listed every failed or slow request.
All were batches that a producer had sent to the struck worker itself, by its hint. Such a batch waits until the freeze ends, so its time depends on when it happens to be sent.

| | `febcaf38` | `7237ef64`, with 30 ms between sites |
| --- | --- | --- |
| failed, with a worker killed | 3, 6 and 5 | 1, 2 and 1, all refused connections |
| the slowest with a worker frozen, ms | 1,017, 1,830 and 1,620 | 500, 2,764 and 3,077 |
| the same at the other nodes | 246, 269 and 893 | 500, 604 and 610 |

The report now counts the failures at the other nodes apart.

## A query that asks to wait

*This is about work that was [never released](unreleased-work.md).*

To send every waiting query away broke the interface, where `wait` gives its 503 at the timeout, and the fault run had been loosened to allow it.

| option | verdict |
| --- | --- |
| Hold them all again | The dashboards of a cut site then wait 30 s. |
| A fourth value of `on_unreachable`, as the default | Only one place would treat it otherwise than `wait`, and a dozen would have to name it. |
| **Send away only those that leave the option out** | Chosen. A session counts as leaving it out until it sets it, and again after `RESET`. So does the shell. |

The fault run has one more querier, which never names the option. Each fault records whom it cuts off from most voters, and only those gateways may send that querier away, after two seconds.
An explicit `wait` may be sent away in no fault at all, where only those of a dark partition used to be looked at. The simulation's random storms cannot say whom they cut off, so any gateway counts there.
In six faults on processes, 9 of 172 queries without the option met such a refusal, and none of 261 with `wait` was refused before its timeout by a gateway that was cut off.

A gateway that is cut off cannot check a token either, and refuses it before it has read the request. So on a secure cluster only the root token is held.

## A leader whose syncs are slow

A leader handed over after eight slow appends, and the hand-over waited for its disk too. With syncs of a second, requests elsewhere waited for up to 7.1 s in one run, and 2.05 s in another.

| option | verdict |
| --- | --- |
| Hand over after fewer appends. | The hand-over still waits for the last entries and for the leader's vote. |
| Take a disk for hung after half a second. | Voters that share a disk would hold an election at each stall. |
| **Once an entry has waited 250 ms, have the voters time a sync. If a quorum is quick and the entry waits as long again, fall silent.** | [Chosen](../crates/ledger/src/consensus/slow_disk.rs). The election needs nothing of the slow disk. One sync of 500 to 750 ms, at the leader alone, now costs an election. |

| `benchmarks/slow-syncs-hold-requests.py`: the longest wait elsewhere, ms | before | after |
| --- | --- | --- |
| syncs of 3 s at a worker | 182 | 156 |
| of 1 s at the leader | 2,052 | 977 |
| of 0.4 s at the leader | 1,044 | 829 |

Each is one run. Before, the median write took 1,273 ms while the leader's syncs took a second, and now it takes 84.

A worker now asks a second gateway after 380 ms, and not 500, so that the answer comes within the half second. With a frozen gateway the writes' p99 had been 3.3 times the calm, and is 2.5. `benchmarks/single-faults.py` then held in one run, but a frozen leader leaves the dashboards' p99 at 2.96 times the calm, where 3 is the mark.

## A partition that is away

`benchmarks/partition-away-holds-others.py` kills all three replicas of a partition with 35% of the meters. It held without a change: of 905 batches, dashboards and lookups that needed none of its rows, none failed, and the longest took 234 ms.
Only 26 districts had no row there, since one meter that has moved is enough.

With `REGIONS=1` it kills one region of three, and there all 251 dashboards that needed none of it waited for its return. They had lost the shared partial, so each was a scan, and the line of scans was full of the retries of those that waited.
Now one waiting scan at a time tries a partition that is away. The others may therefore wait two seconds longer after its return.
That was a wrong guess, and changed nothing there: the dashboards [took the region to be needed](bugs/keys/editor-makes-every-district-need-a-partition.md).

## Outages under the benchmark's load

`bench --scale small --variant corrected --phases outages`, once, with 24 nodes and the load on six cores of an overloaded machine. No answer was wrong. Two waits miss the mark of 2 s.

| fault | requests that failed elsewhere | the longest wait there, ms | the limits hold after, s |
| --- | --- | --- | --- |
| the leader killed | 0 | **2,363** | 0 |
| a gateway frozen for 4 s | 0 | **4,122** | 0 |
| the leader's site killed | 0 | 710 | 4 |
| all workers restarted | 3,041 | 16,428 | 24 |

A second run, made to learn which requests wait, had no wrong answer and no failed request. It does not cancel the first. The longest waits were 348 ms, **3,913 ms**, 426 ms and 3,205 ms, in the table's order, and the limits held 4 s after the restart. Behind the frozen gateway only writes waited, for as long as it was frozen; no query took more than 405 ms. Those writes [had been sent to the frozen node](bugs/tests/outages-count-the-struck-node.md).

One of three further kills of the leader held dashboards for 6 s. Its election took 20 ms. Folds were then slow on all workers, gateways gathered their partials anew, the leadership [went round](bugs/ledger/each-leader-hands-over.md), and commits went through two or three gateways each, since all took over 380 ms.
So in `6616d45a` a worker waits half as long again as its slowest answer of the last two seconds, up to 1.4 s, before it asks a second gateway. To go by the last answer alone still doubled 9 commits of 20 in its test, since the second gateway's answer comes quickly.
**That was taken out.** For two seconds after any slow answer, a worker would wait 1.4 s for a frozen gateway, where P46 promises half a second.
`single-faults.py` held in one run with the first form of that, and `two-replicas-stop-saving.py` in one run before it.

### What a restart costs

At the full scale a killed site, and a restart of all workers, kept 32 cores busy for more than 30 s after the return. These profiles are of a twentieth at the same density: `bench --scale full --nodes 30 --collectors 1000 --variant corrected --phases outages`.
Each is one run on six cores, of which other programs took about three. So the CPU times say something, and the waits little.

| CPU-seconds above the calm | site, before | after | all workers, before | after, at a second restart |
| --- | --- | --- | --- | --- |
| scans for rollups, key dictionaries and queries | 5.3 | 7.2 | 24.3 | 21.5 |
| the resolver | 3.6 | 1.5 | 12.6 | 9.0 |
| the gateways' key directory | 2.4 | 1.1 | 4.2 | 2.6 |
| compaction, at idle priority | 8.2 | under 1.1 | 5.4 | 8.4 |
| all | 17 | 18 | 33 | 51 |
| the longest wait at another node, s | 1.7 | **4.4** | 18 | 21; at a first restart 10 |

**The marks are not met, and the work has not shrunk measurably.** Twenty times 33 to 51 CPU-seconds is 40 to 60 s of the 17 cores that the full load leaves on one machine. Each worker's share is under two CPU-seconds, which separate machines would spend side by side. Three causes were found and mended:

- Replicas [waited 20 s for each other's lists](bugs/keys/replicas-wait-for-each-others-lists.md).
- No summaries had been checkpointed. Checkpoints now took 0.55 CPU-seconds in a whole run, and the scans for key dictionaries after a restart of all fell from 3.0 to about 1.
- A listing of exceptions decoded every key: by arithmetic 6 s for 40 million, where a worker waits 10 for two passes, and then looks all its keys up. The slice is too small to show that, and its builds lacked the cure.

What is left is that every cached partial of every gateway folds the rows since a rollup's checkpoint, while the rollup folds them too, and hedges double that: 181 of 453 slow folds were cancelled. A query that waited for the rollup would fold them once. That was not built.
