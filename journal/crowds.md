# Crowds that ask nearly the same

Both mechanisms of this entry have since been [replaced](planner.md).

**The problem.** Standing questions help those who ask the very same. Two kinds of dashboard [did not](other-workloads.md): one whose window slides over times finer than
a second, and one that many open, each with a constant of its own.

The workloads are those of that entry, with 100 questions a second over three gateways. These are single runs of 8 s, on a machine whose load was 60 to 140 from other work.
The copies of new rows, which are most of the total, differ by up to 50 KB/s between runs.
Where a run met a stall of the whole machine, which shows in the acknowledgements too, it was repeated or its latency is left out. A sample of each run's answers
was recomputed in DuckDB and none was wrong. Every `now()` was seen to lie between its request and its reply.

| | KB/s of questions' payload | KB/s in all, with headers | cores | p50 and p99, ms |
| --- | --- | --- | --- | --- |
| web: no questions | | 605 | 1.3 | |
| web: stats by service since `now()` less 15 minutes | 1,846 and 2,734 → **542** | 2,547 and 3,427 → **1,187** | 11.5 → 5.1 | 115, 641 → 80, **143** |
| the same, with only a count and a mean | 21 → 10 | 691 → 605 | 4.3 → 2.4 | 36, 63 → 64, 116 |
| the same by endpoint, which no rollup fits | 48 → 38 | 747 → 662 | 25 → 8.5 | 1,781, 3,844 → 487, 1,132 |
| web: the minutes of one of 200 hosts | 28 → 6 | 707 → **618** | 3.5 → 1.5 | 33, 56 → 33, 59 |
| web: the minutes of one of 40 endpoints, which stays narrow | 27 → 21 | 675 → 684 | 2.3 → 2.2 | 30, 62 → 41, 115 |
| sales: no questions | | 475 | 0.7 | |
| sales: sums by hour for one of 200 stores | 30 → 42 | 603 → **513** | 1.9 → 1.1 | |
| the same, with a quantile and a distinct count | 439 → 398 | 999 → 890; 1,007 in a run with stalls | 2.0 → 1.4 | |

The benchmark at the small scale takes neither path. It moved 0.225 MB/s in one run, which counts.

## One reading of the clock

Askers of a text that keeps making new questions wait for a tick, every 100 ms, and plan with one `now()`. The cache does the rest, since
theirs are then one question. That bounds the load for any number of askers and any rate of rows, and costs each 50 ms on average. Nothing that decides an answer was touched.

- **Sharing only among those who overlap** adds no wait. But an asking takes about as long as the time between two at a gateway, so it would spare few bytes. Not built.
- **Keeping the edge's rows at the gateway** would serve literal times too. It was not built, for this reckoning from earlier figures. The rest of the window must then be mergeable
  there, so no group is finished where it lies, and the sketches of new rows cost each gateway 6 B a row. The edge's rows cost 6.6 more. At 20,000 rows a second that is 760 KB/s: more
  than ticks take, less than asking afresh only above 40 questions a second, and growing with the rows. For sums it would move more than asking afresh does.

Two things went wrong. A crowd that is let in at one instant reaches the cache on several threads, and each made a standing question of its own: the first build spared a third of the bytes,
and that is the likely reason. No test on one thread can see that. And a text was at first paced only while its askings kept ending, so the pace was dropped in every stall, when it matters most.

## One question for many constants

The gateway asks the wide question too, and the cache lets the narrow ones read it as it always has.

We had expected the wide one to win whenever all the values are asked about. It does not: a wave sends every group that a batch has touched, where a narrow question sums many batches
into one. With 100 batches a second that each touch all 40 endpoints, it loses. So the gateway measures both, and tries again ever more seldom.

It gains less than we had hoped where the measures are sketches. Their deltas are nearly the new rows, whichever way they are asked for, so only headers and scans are spared.
And a trial is not free: the first 14 s of the sales with sketches moved 22 MB instead of 14.

A trial that had failed at first went on serving for ten seconds, like any wide question that was lately asked, and so spoiled the measure of the narrow ones. It is now withdrawn at once.
