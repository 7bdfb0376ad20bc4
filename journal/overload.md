# Why 600 nodes on one machine collapsed

**The problem.** At the full scale one machine kept up for 13 to 30 s, then fell into timeouts and stayed there. Three nodes at three times
their load had answered 429 and recovered, so we had thought overload was dealt with.

## Two wrong guesses

The stalls came at about the time of the first ad hoc scan, so we blamed that. We stopped dashboards from going round a slow wave, and put the
rollups 12 s behind. Both were real weaknesses, and neither was the cause: a run then stalled 19 s *before* its first scan.

What showed it was a plain record, each second, of CPU and disk. CPU rose first, and bytes written followed, 41 s after the load began. That is
about how long a shard takes to fill 4 MiB of log. **An even load fills all 600 logs in the same second**, and each then coded a segment at full priority.
On separate machines there were cores enough for that. The ad hoc scan came once a minute, and had merely been near.

## What starts a stall

| cause | now |
| --- | --- |
| All shards settle at once. | The first segment after a lull is cut short at random, and the others keep that phase. |
| Any pause of two seconds, such as an election, made every shard *quiet*, so that all settled just when the cluster had to catch up. | The longer a shard has been busy, the longer and more uneven [the lull](../crates/store/src/lull.rs) must be. |
| 200 scans each had as much claim to a core as a gateway. | Long scans and the coding of segments run on threads of low priority. |
| That did nothing at first. `cluster up` gave each node a session, and Linux shares the cores among sessions before it looks at priorities. | Each node has only a process group. |

With the first, third and fourth, the machine carried the whole load. Low priority has three traps, and we fell into all:

- **A wave that must catch up is a long scan too**, and on a saturated machine it never did. Only scans from a shard's beginning give way now.
- **Brief work gains nothing by giving way**, and on a busy machine waits many times its own length. The steps of small shuffles did, and an
  [independent check](checks/independent-check.md#the-fourth-and-fifth-checks) saw them time out. Scans of under 500,000 rows and steps on under 1 MiB keep their priority now.
- **A starved thread inside the file system holds everyone up.** With all of settling at a low priority, every fsync on the machine stopped for 14 s while the
  disk was mostly idle, in two runs of two. Since only the coding gives way it has not recurred. We did not find out which lock it was.

## What kept it going

To see that apart from its cause, we took the cores away: 600 nodes at full load need 18, and for 40 s they were given 6.
The benchmark's client keeps 512 writes and 512 queries out, and drops what has waited 10 s for its turn, so afterwards it has 10 s of backlog to send.

| one run each, of 90 s | readings a second | queries a second | a failed query got | after the cores were back |
| --- | --- | --- | --- | --- |
| before | 1.15M | 76 | a timeout | queries never recovered |
| a window on batches; waves keep what they have | 1.23M | 121 | mostly 429 | the stall of fsyncs |
| waves at full priority | 1.10M | 177 | mostly 429 | the same |
| only coding at a low priority | 1.53M | 212 | mostly 429 | the backlog fell steadily, and was gone in about 20 s |

- **Batches.** A gateway took all that fitted its memory, until a thousand threads were runnable, copies timed out and were sent again, and the ledger's
  heartbeats missed their lease: 8 elections, against 2 now. A fixed limit would suit one cluster only. [The window](../crates/ingest/src/intake/window/mod.rs)
  narrows while even the quickest batch is slow, which a frozen worker or a large batch cannot bring about. The price: if every disk slows at once, a
  gateway takes only 16 batches at a time until it has forgotten how quick they were.
- **Waves.** A wave whose asker had gone was dropped with all that the standing question knew, and two questions at a time went round it. So a cluster that
  was too slow for the news was asked for everything. A slow wave now ends with what it has, the next asks for the rest and gets twice as long,
  and a wide question waits or is refused. Nothing goes round.
- **Hedges.** When every probe is late, every call was hedged twice. See [hedging](merge-tree.md#hedging-on-evidence).

## A backfill beside dashboards

At the full scale a backfill took the dashboards' p99 from 190 to 452 ms. Batches and the steps of queries waited for a core in one queue, and a dashboard has three such steps, or seven and more with a wave.
We timed every job, on 24 nodes with 450,000 readings and 200 queries a second, and three times the readings for a third of the run.

- With a core for each gateway, of which it used a little over half, a step waited 1 ms and the p99 stayed under 100 ms. A crowded core under six workers did no harm either.
- With two cores for the three gateways, each step waited 9 to 26 ms, as long as a batch did. That is the case below.

| four runs each, in turn, on a busy machine | p99 of Q1 or Q2, ms | of writes | planning waited for a core, mean |
| --- | --- | --- | --- |
| one queue | 666, 752, 961, 1,109 | 244, 469, 826, 1,015 | 9 to 26 |
| **a queue for batches, with as many places** | 74, 198, 212, 300 | 58, 226, 377, 443 | 1 to 5 |
| and batches at a niceness of 5 | 64, 66, 89, 99 | 54, 75, 83, 54 | 1 |

Those cores are at the edge of what they carry, so the machine's other work decides much. The last row looks best, but its runs fell at quieter times, and with a quarter more readings it did not hold:
245 and 303 ms against 156 and 860, and for writes 1.4 and 2.2 s against 0.2 and 4.2. It would need a third pool of threads and let queries starve writes, so it was left out.
With two queues neither kind can starve the other. In the slowest of those runs 612 batches were refused and sent again, and no request failed.

The gateways of the full scale used about half their cores, like the first case. So this may not be what slowed them: [lost packets](past-runs.md#failures-at-full-load) are the likelier cause there.

## A site that comes back

We had blamed repair. On 90 nodes with 400,000 readings a second, a site was killed and came back after 30 s. Its workers spent 5 s in all on checking what they fetched,
and 80 s on making their lexicons and rollups again, which gives way to other work. On eight cores for all, everything was slow for three seconds, by up to 0.8 s.

Then we gave that site cores of its own, one for the gateway and two for 29 workers, and it got far worse. **A worker called itself fit while it was cold.** Until it has heard from the ledger it knows of no views,
so after two seconds it had all the rollups that it knew of. A wave then waited while it read its whole shard at a low priority, and was not hedged, since the worker was fit and made progress.
One such worker is enough to stop all of a gateway's dashboards. A shard now counts only once its table is known.

| three runs each, in turn | the longest wait of a dashboard, s | queries that failed, of 7,400 |
| --- | --- | --- |
| before | 8.8, 10.0, 9.2 | 222, 547, 282 |
| after | 0.5, 0.7, 0.5 | none |

What is left lasts two or three seconds, while 30 processes start on three cores; we did not take it apart. Repair begins at once and keeps its priority, as before.

## Elections in an overload

*This is about work that was [never released](unreleased-work.md).*

An overloaded `regional` held 32 elections in five minutes. `benchmarks/overload-holds-elections.py` shows the same on one machine: nine nodes with 30 ms between sites get one core for 20 s, twice, under floods.
**It has not held yet.** Five things take starvation for something else.

| what | mistakes it for | now |
| --- | --- | --- |
| The hand-over from a slow leader, which probably caused the one election in a storm of backlogs | a slow machine | It goes by how late a sleeping *thread* wakes. That was 0.1 to 1.5 ms on the one core, and a throttled leader is still replaced. |
| The hand-over for a slow disk, and that for a gateway which cannot reach the leader | those | Both allow for the node's own lag. Not measured since. |
| A gateway's test of whether it is cut off. The fault run of seed 1068602804 caught one that sent a query away after its start, at a load of 250. | a cut | It allows for its lag too. The cause is inferred, and the run was not repeated. |
| Raft's own timers, after 0.7 to 1 s. The failure detector began none of those elections. | a dead leader | Unchanged. |
| The fitting of the lease, which restarts a replica: at 220 ms, and ten seconds later at 90 | distance | Unchanged. |

Commit `3eba3b03` mends the last two, and is left out. Raft there trusts a leader four times as long, and a node whose timers are late keeps its lease.
The benchmark had four elections before. With that change it had four again, on a busier machine, but all were hand-overs of the second row, which was not yet mended.

Longer timers alone slowed the first election of a new cluster, and the other founders then took themselves for restarted. So in that commit a voter that starts without a leader asks once, as soon as it used to.
The ledger's tests and the simulation's usual seeds pass with it. But `a_ledger_that_its_disks_have_stopped_says_so` fails about one time in four, since its batch waits where it should fail.
We guessed that the gateway had yet to open its writer. With a batch saved first the test still failed once in 40, so that is not the whole cause.
The commit's price would be that a split vote is retried after up to 2 s in place of 0.5, and that a fault which the detector cannot see costs up to 4 s in place of 1.
