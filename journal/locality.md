# Finishing where the data is, and proving that we may

**The problem.** The first version (`352db3a`) moved 8.5 MB for stats by district and hour, an answer
of 31 KB. The meter showed that nearly all of it was sketches and histograms of groups that could
have been finished where they lay. ClickHouse's users get that saving by rewriting their SQL on the
assumption that no meter is on two shards, and get wrong answers when one roams.

All figures are first askings at the small scale, counted by the kernel. Single runs; those under
3 KB are mostly the ledger's heartbeats.

| | Q1 | Q1h | Q2 | Q3 | Q4 | Q5 | Q7 | Q8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `352db3a` | 144 KB | 1.20 MB | 354 KB | 8.54 MB | 72 KB | 154 KB | 7.66 MB | 712 KB |
| + directories and samples, placement still hashed | 22 KB | 24 KB | 69 KB | 1.40 MB | 77 KB | 54 KB | 393 KB | 3.4 KB |
| + packed placement | 0.9 KB | 7.4 KB | 6.0 KB | 39 KB | 24 KB | 5.2 KB | 393 KB | 2.8 KB |
| the same, with 1% of meters roaming | 0.9 KB | 53 KB | 23 KB | 98 KB | 23 KB | 5.7 KB | 417 KB | 7.6 KB |

## How to know that a key is private

| option | verdict |
| --- | --- |
| Trust placement | Wrong as soon as a meter roams, or a failure diverts one batch. |
| A first round in which partitions send their keys | Needs no state, and costs nothing extra when every key is in the answer (Q7). But Q6 and Q8 would send 400,000 ids each time, about 700 KB. |
| A directory sharded over workers | One more distributed thing to keep complete, and a further round in each query. |
| **A directory at each gateway, checked after the fact** | Chosen. |

Asking "is the directory complete?" before each query would double the calls. So the gateway asks as
if it were, and a worker says in its reply if it holds a value that the directory has not seen. Only
then is there a census and a second round. In the steady state that never happens.

The directory first held 32-bit fingerprints, in roaring bitmaps; it now has [pages on disk](key-pages.md). A collision only makes two private values
look like one stray, so text keys need no special care. The same mechanism serves `cluster_by`, where
the ledger supplies the values and no census is needed.

**The cost.** About 2 B a value at each gateway, and each value crosses the network once for each
gateway; that census is not in the figures above where a rollup had it taken beforehand (`meter_id`),
and is where it was not (`feeder`). A worker keeps a lexicon of about 30 B a value. The directory knows
nothing of time: a value that strayed once stays a stray until the directory is [replaced](summaries-on-disk.md#forgetting-keys-without-a-rescan).

## Distinct counts: a wrong first plan

The plan was to keep a sketch in each cell, add the partitions' estimates, and subtract the strays
that were counted twice. That fails when a group is mostly strays: eight partitions with the same set
make the same error eight times over, and 1.5% becomes 12%. It also needs to know whether a new stray
is in a cell, which a sketch cannot say.

A worker has to number its values for the directory anyway. So a cell keeps a bitmap of those numbers.
Meters of one collector were numbered together, which makes the bitmap a few runs. It is exact, so
`count(DISTINCT)` is served by a rollup that only asked for the estimate: that is Q8's 2.8 KB.

## A finished group is not sent finished

A count, sum, mean and variance take about 20 B, since doubles do not compress; the n, Σx and Σx² that
they come from take 6 B. So those travel as states even for a finished group, and only sets, sketches
and histograms are finished on the worker. By that arithmetic Q7 would otherwise be over 1 MB.

## Sampled against sketched quantiles

Both are in `a7778d1` (`TALLYFOLD_TRIAL=sketch`). One run each, of one seed.

| a group in several partitions sends | Q1h | Q3 | query bytes under load | worst rank error seen |
| --- | --- | --- | --- | --- |
| its histogram or sketch | 102 KB | 126 KB | 55 KB/s | 0 |
| **a sample of about 175 values** | 13 KB | 53 KB | 39 KB/s | 0.34% |

Sampling wins, and spends a third of the promised 1%. Each partition samples by its own row count, so
nobody need know the total or ask twice. That forgoes the further √k of a sample that does know it,
which would matter on a first asking over 70 partitions and not at all over 3. A *delta* does use it:
it is sampled against the cell that it joins, and 200 new rows become three or four values.

**A trap.** Draws were seeded from the data, so that runs replay. Two equal deltas then make the same
error, and 200 of them add up. Each reply now has a salt; `sampled_deltas_keep_their_bound…` fails
without it.
