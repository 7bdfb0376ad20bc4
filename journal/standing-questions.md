# Sending only what is new

**The problem.** With locality a dashboard query costs about 8 KB. At 300 a second that is still
2.4 MB/s, to learn of 100 new batches of which each changes one cell. The first version could not carry
that load at all.

## What is kept

The design was a cache of cells, with a record of which ranges of keys and time had been loaded. What we
built is simpler. A gateway keeps whole *questions*, and one can be read by another if it passes the same
test as a rollup does (`cell_shape.rs`), and no two of its groups fall into one of the reader's. That
last part is checked on the rows, not argued from the SQL. Stats by district and hour thus serve all
four dashboards, and each new batch is fetched once for a gateway. A wide question serves narrow ones
only while someone is asking it, so nobody pays for waves that they do not need.

A worker keeps the cells of a standing question too. That was meant to spare it merging rollup cells
anew in each wave. It also makes a repeated question cheap where no rollup fits, with no more code.

Under the full small-scale load, queries take 39 KB/s of payload: 130 B each.

Both alternatives below are in `a7778d1`, chosen by `TALLYFOLD_TRIAL`. One 15 s run each, on a busy
machine, so only the bytes are worth comparing.

## Replacing a changed cell, or sending its delta

This concerns groups that span partitions. A finished group, and a count of private values, are always
replaced: nothing can be added to them.

| query bytes a second | packed | roaming | scattered | gateway memory, scattered |
| --- | --- | --- | --- | --- |
| replace the partition's cell | 59 KB | 137 KB | 1.58 MB | 705 MB |
| **send the new rows' states** | 39 KB | 42 KB | 538 KB | 472 MB |

We had guessed that they would tie on packed data, where a cell is a 200 B sample either way. But a delta
can be sampled against the whole, and a replaced cell repeats its strays and its sketch every time.
Replacing also makes the gateway keep every partition's cell, and merge them again.

## A cache in each site, or one for the cluster

| | query bytes a second | all bytes | across sites |
| --- | --- | --- | --- |
| one, which other gateways ask | 1.69 MB | 2.22 MB | 2.01 MB |
| **one at each gateway** | 39 KB | 564 KB | 322 KB |

One cache fetches each delta once instead of three times, and then sends every answer over the network.
Answers are far larger than deltas, and three times as many. It would win only if batches outnumbered
queries some fifty to one. With several gateways in a site each keeps its own, for the same reason.

## What went wrong

- **A wave that outlived everyone.** A wave runs on if its asker hangs up, since to lose it costs a first
  asking, and under overload that feeds on itself. The simulation then lost one call of a wave while the
  worker kept answering probes, and the question was stuck for good in 3% of seeds. A wave now ends after
  two seconds with what it has, and the next asks for the rest.
- **An avalanche of first askings.** When a wave fell short, every waiting question asked the workers for itself.
  With 200 partitions on a starved machine, that kept [a collapse](overload.md) going. A wide question that may wait now waits for the wave.
- **Waiting for a partition that was not needed** (by reading). That wait also caught a question which a kept one with a longer window served, and it timed out on a dark
  partition that held only older rows. It now gets a standing question of its own.
- **Unfinished waves weighed nothing** (by reading). Only a wave that ended whole noted its memory, so with a partition dark, up to 1,024 nearly complete partials lay outside the budget.
- **Hedges that were never cancelled.** A node did not poll its other calls while it merged a reply. With
  large partials both the first call and its hedge then delivered: 34 MB for scattered Q7, against 22.

## What it does not do

- A window that cuts a bucket scans that edge [whenever its start has passed a row](other-workloads.md). `now() - interval '24 hours'` then costs a scan
  of up to an hour; `date_trunc('hour', now()) - …` costs none.
- A question whose window slides but which does not group by time is a new question just as often. It gets
  rollups and locality, but no deltas.
- When a group's key becomes a stray, the question starts again from nothing.
- A partial answer does not use what the gateway has kept of the missing partition, so `after` is always 0.
