# Large batches take turns beside readers

**The problem.** While a day was sent again, 70% of the dashboards got a 429, and others waited for 14 to 21 s. No reader passes the resolver, and [backpressure](resolver-backlog.md) let two million rows gather before it.

A profile of senders that paused showed 2.5 µs for each corrected row on each replica, of which the resolver had half of all CPU and the refreshes a sixth. At 134,000 rows a second, dashboards then took 236 ms. On a busier machine the same rate took 8.6 s.
So the rate must follow what a row costs just now, and the backlog must stay at about one batch.

## The options

Only the last was built.

| option | verdict |
| --- | --- |
| A smaller limit on unresolved rows | New rows cost a hundredth of corrections, and loads would be as slow as those. |
| Pace the copies at each replica. | Only the replica that is asked knows of readers, and a quorum does without it. A refused copy is wasted, and a waiting one holds a place that live batches need. |
| Resolve at a low priority. | The reader that waits for that step would have the low priority too. |
| Resolve and fold before the commit. | It is the only cure for one huge commit, but every cache would need a delta that is not yet in force. |
| **Between its copies and its commit, a large batch waits for a turn at every replica.** | [Chosen](../crates/ingest/src/replica/pacing.rs). One replica's word binds, nothing is refused for eight seconds, and a shard without readers is not paced at all. |

Turns are 2 to 10 times as far apart as the resolver has lately needed for so many rows. A dashboard or a lookup that takes over 80 ms on the shard widens that, so the cost of refreshes and a want of cores count too.
A batch is large from 4,096 rows for one partition. It pays one round trip, and others pay nothing.

## Figures

`benchmarks/resent-day-stalls-dashboards.py`, with 12 nodes on five cores, of which the calm load takes 0.9. The rest of the machine was busy. Every checked answer was right.

| run | bulk rows a second | of the idle cores | errors | dashboards' p99 and longest, ms | lookups' | the calm p99s |
| --- | --- | --- | --- | --- | --- | --- |
| before | 206,000 | all | 1,392 | 20,482; 21,292 | 15,253; 18,789 | 150; 161 |
| before | 495,000 | all | 581 | 13,446; 13,889 | 9,604; 10,878 | 118; 125 |
| after | 210,000 | 56% | 0 | 383; 456 | 389; 498 | 151; 133 |
| after, with later changes to the resolver | 202,000 | 52% | 0 | **1,874; 2,494** | **751; 1,242** | 123; 105 |
| `BACKFILL=1`, before | 1,070,000 | 58% | 0 | 278; 423 | 278; 374 | 119; 104 |
| `BACKFILL=1`, after | 967,000 | 49% | 0 | 161; 197 | 182; 207 | 124; 133 |

**One run of two misses the marks,** which are 2 s and three times the calm p99. Its stall was not traced. A slow read counts only once it has ended, so turns go on while a refresh folds a group again, and that is the first thing to try.

## On starved cores

Large batches [could nearly stall](bugs/overload/small-batches-starve-large-ones.md), and now get a tenth of the resolver's time at least. Two further runs had only two to three of their six cores to themselves, and both miss the marks:

| | bulk rows a second | of the idle cores | errors | dashboards' p99 and longest, ms |
| --- | --- | --- | --- | --- |
| before that mend | 82,000 | 31% | 0 | 700; 1,008 |
| after it | 68,000 | 25% | 1,571 | 22,543; 28,812 |

The second had a stall of 28 s, in which writes took a second too. A test suite shared its cores then, and its build had a bug by which deltas failed. **It was not traced, and the mend is not cleared of it**: no run on free cores followed, nor one with `BACKFILL=1`.
One suspect is that a shard has readers only while their reads end, so a stall of ten seconds ends the pacing. Batches that have all waited for eight seconds also get their turns one right after another.

A `load` into an idle cluster is not paced, since it asks the table nothing while it sends, and a shard without readers gives turns at once. Each batch pays one round trip. That was read from the code, and not timed.

## What is left

- **A large `UPDATE` still holds readers for 4.3 to 5 s,** against a mark of 2. Its 1.7 million rows are one commit, which no pace can divide. Each replica sorts for 2.3 s, of which half is the scan for keys and half the two sorts. The refreshes then take 1.7 s more, half of it in finding the losers by their keys. Neither part alone can meet the mark. The sort by key has [since gone](wholesale-marks.md).
- A flood of small batches of corrections meets only the window for backlogs, and backpressure.
- One batch of 400,000 corrections holds readers for about a second whenever its turn comes.
