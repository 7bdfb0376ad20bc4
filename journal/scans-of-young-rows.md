# Scans of young keyed rows

## The problem

At the full size Q5 took 10 ns a row in the twentieth minute, and the cluster ran out of cores ([the table](where-the-time-goes.md)). The mark is 2 ns, and the limit 1.
A shard then has 200,000 series and 14 million rows: five segments with about 13 rows a series each, and up to 1,300 batches in the log.

A profile of two such shards was flat by function, and not by cause. A batch in the log took 50 µs, or 25 ns a row, which was over half of a scan in the sixth minute.
A segment's block has a main tile, a tile of corrections and often one of late batches, and each decodes lengths, presence and bounds for all the block's series. So a scan paid for a million series of segments, two or three times each.

## The options

| option | verdict |
| --- | --- |
| Decide a filter once for each series of a shard. | The filter on series was 1.4 to 2.7% of a scan. Not built. |
| Let scans share a pass. | At three scans a second, each of under 100 ms, two seldom overlap. Holding each back for a second would share about 55% of the work among three. Not built. |
| Cache the decoded tiles. | About 80 MB a shard for a third of the time, by arithmetic. Not built. |
| Keep all young rows in memory, sorted by their labels. | It takes 6 B a row, so it would hold the benchmark's twenty minutes and not forty. Not built. |
| Keep the log by series, with its losers taken out. | A hundred seconds of the log have five rows a series, and a series costs a scan as much as twenty rows. Not built. |
| **Cache runs of the log as [blocks sorted by their labels](../crates/store/src/coalesced.rs).** | Kept. |
| Merge four segments once each has been scanned 128 times. | Built, and replaced before it was committed. It would still have left three segments in the twentieth minute. |
| **[Merge once scans have lost what the merge costs](../crates/store/src/shard_state/policy.rs).** | Kept. |

The two that were kept serve different rows, so neither replaces the other. No stored format and no message changed.

**Runs of the log.** Small batches were cached as blocks already. Now those of up to 32,768 narrow rows are, once eight scans have read them. Neighbours in the log come from different producers, so their meters do not repeat.
The columns of few values then stand for the series. A filter on the tariff drops whole runs, sums by district come from totals, and the losers are cached as a segment's are.

**Merges.** A segment counts the scans that read most of it. Neighbours are merged once the scans of all but the most scanned, weighted by rows, come to 64 times the rows of the whole.
A scan loses about 8 ns for a row of a small segment, and three holders spend about 500 ns on writing it again. A table that nobody scans is written as seldom as before.

## Each change's gain

These are ns of CPU a row for Q5 over two shards of 13 million rows at rest, on all six nodes, in three turns. The machine's load was 250, and the same build varied by half between other hours.

| | turn 1 | turn 2 | turn 3 |
| --- | --- | --- | --- |
| before | 8.62 | 6.57 | 8.35 |
| the old code on merged segments | 4.02 | 4.56 | 5.03 |
| with the changes to the loops below | 3.56 | 3.40 | 3.83 |
| with numbering as an expression too | 3.56 | 3.87 | 3.75 |

A merged segment is also a quarter smaller. The log fell from about 25 ns a row to about 10, of which making the blocks is 3, by two profiles.

| change to a loop | its line before; after, in % of a scan at the time |
| --- | --- |
| The list knows each batch's newest mark, where every scan walked all recent marks. | 5.5; 1.2 |
| A range filter drops masked rows by a bitmap, and runs are no longer cut at each loser. | 3.3, and more in unpacking; 3.2 of a scan half as long |
| Passing rows are counted by ranks, and lists are compacted without branches. | 3.0; 0.9 |
| Neighbouring runs of one group are totalled and sampled as one. | 6.3; 4.7 |
| A tile of corrections is walked row by row, and its ticks are added up in one loop. | 4.6; 2.4 |
| The losers of a large copy are cached. | 12 at the full size, while the history was in the log; under 1 |
| The trail through a key dictionary looks 96 values ahead, and looks its misses up together. | no clear gain |
| Numbering is an expression, which a block's tiles share. | no gain; kept since it deleted a path of its own |

A slice of one partition ran for twenty minutes with three Q5 a second, old and new side by side. In the last four minutes its nodes took 39 core-seconds a minute before, and 29 after, merges included.
About 15 of those are not for Q5, by the profile. So **a Q5 fell from about 10 ns a row to about 5.4, and the mark of 2 is missed.** Its median fell from 106 to 88 ms, and its p99 from 1,954 to 1,261.

## What it costs

- A node sets 1/85 of its memory more aside, for the runs.
- A shard that is scanned all the time is rewritten up to once for each flush, until it is full. That is in the figure above.
- A merge voids the guides of point reads. The editor's batch would then have made a hundred at once while dashboards waited, so [a replica that serves queries](../crates/store/src/resolver/guides.rs) makes them after each new segment. That gain was not measured apart.

## What stands in the way

The profile of a merged shard is flat again: no line has over 7%. A scan of only the history's tiles takes 29 ms, of only the live ones 40, and of both 46. So half is common to all: opening a hundred blocks, their tiles of corrections, the filter on series, and the reply.
A tile of corrections has 1.5% of the rows, and costs about what the main tile's series do, since the format stores a length for every series of the block.
The exact count of meters is a fifth. Getting to 2 ns takes a format in which a thin tile lists only its own series, and dictionary numbers that are stored with the block.

## Wrong guesses

- Sorting the log by labels was reckoned at 1 ns a row. The scan is about that, but each passing row's meter must be numbered, and that misses the cache.
- The first rule for merges never fired. A scan with `tariff = …` looks like a lookup to the store, since it has a hash for the key index. The rule now goes by how many units are read.
- Numbering all of a block's series in one sweep was to be ten times as cheap as looking up a fifth of them. The 2% of meters that were numbered late each cost two cache misses, and ate the gain.
- A run was weighed by rows and bytes alone, so [a scan of a wide table passed the node's memory](bugs/limits/scan-of-a-wide-log-outgrows-the-node.md).

## Tests

An independent check compared 16,000 answers over 60 random tables with a recomputation, beside restarts, erasure, expiry, `ALTER` and `as_of`. None was wrong, and a planted error was caught. It did not confirm that merges ran.
`scripts/analysts`, at 20,000 meters, took 0.98 of the old CPU by the geometric mean, so **queries that are asked once gain nothing**. Two were 6 to 20% slower in both of two runs.

`keyed::scans` compares scans of cached runs with a model, beside corrections, repeated keys, retraction, deletion, expiry, erasure and earlier snapshots. It also shows that scans bring on a merge and lookups do not.
