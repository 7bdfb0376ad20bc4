# Tiles of topics and of real values, and one proof for a block

**The problem.** A topic's blocks had no series, and took 9 B a reading. Real values took 1.53 B where 0.85 travel. And a new block was read back twice: once to compare it with its input,
and once to spell it out in Arrow's form, encode it as copies, decode those and hash them. Checking was the largest part of saving.

Released blocks have none of the new flags, so the same reader reads them, and the migration's golden folders test that.

## Topics

Bytes a reading in one block of a million rows, of 100,000 meters with Swiss values. Each row adds one change.

| | each meter has its moment | random order | whole quarter hours |
| --- | --- | --- | --- |
| no series (segments of three nodes) | 8.6 | | 7.7 |
| the search by key finds the series, which are sorted by their labels | 6.18 | 6.56 | 3.43 |
| times as offsets in their batch, and the order from the times | 3.97 | 4.35 | 3.43 |

The first attempt took a batch's least time as its base and needed its times sorted. With 0.2% of the clocks unset, a small topic went from under 4.9 B to 7.5. Outliers and rows that are out of line are now listed apart.

**The aim of 3.5 B is missed.** On three nodes the first shape takes 4.5 to 4.7 B and the last 4.1, since a flush makes smaller blocks and has a key index. By reckoning, a row has 15 bits of time, 9 of value, 2 to 7 for its batch,
and 5 to 8 for its share of the block's labels and keys. That share is what a dictionary on disk would save, at the price named in [series-dictionary.md](series-dictionary.md). Blocks of two million rows would halve it, and double a compaction's memory.

## Real values

| bits a value, packed by series in runs of 192, without totals | Swiss | lognormal |
| --- | --- | --- |
| each series in its own unit | 8.42 | 9.72 |
| and a width for each 64 values | 8.10 | 9.49 |
| for each 32 | 7.65 | 9.36 |
| for each 16 (**kept**, where it saves an eleventh) | 7.34 | 9.28 |
| for each 8 | 7.03 | 9.28 |

On three nodes the Swiss readings took 1.53 B of disk before, 1.30 with units, and 1.22 with groups too. At six decimals lognormal values took 2.64 B in a block, and take 1.39.
The unit is one more multiplication in the unpacking. Groups make its stretches short, so the benchmark's tiles do without them.

At first units gained nothing, because real values are smooth enough to have been sent to pco. The choice now counts the packed width in units.

## One proof

A new block is read back once, and its batches are [hashed from their codes](../crates/codec/src/digest.rs). Copies are hashed so too, which spells no text out in Arrow's form.

Comparing a merge's codes with its inputs' would be cheaper still: about 3 ns a row in place of 20, by reckoning. It was not chosen. A bit that flips in the decoded inputs is then in both sides of the comparison, and the block gets its hash all the same.
The digest runs from the new bytes to the ledger.

**The aim of 0.7 µs for saving a reading is far from met, and no gain has been shown.** `bench --scale deep --history-hours 1`, which has flushes but no merge, ran three times side by side with `87e54af2`, on a machine with a load of 200.
It took 1.83, 1.75 and 1.75 µs against 1.69, 1.63 and 1.69, and saved a quarter to a third fewer rows a second. The new side has all other changes of that day too, so it says little about any one. It is to be repeated on a quiet machine, with merges.
In its profile all compaction is 19%, the model of values 7 to 9%, and BLAKE3 with the laying out of its input 8%. No function has 5%.
A stream's deltas are decoded one after another, where producers' chains were decoded side by side, which may be why a starved machine saves more slowly.

An open tile that is packed once was not built. A flush has 16 rounds of each collector and a merge 256, so packing once means that the log holds 50 million rows and that scans read them from there.

## A second round: what each part takes

Bits a reading in the same block of a million Swiss readings, part by part.

| part | before | after | by |
| --- | --- | --- | --- |
| a topic's labels | 3.26 | 2.80 | modelling them, where series are many and have few rows |
| its values | 9.10 | 8.75 | 64 bins in place of 16, in a long column |
| lognormal values | 13.0 | 9.7 | [a width for each sixteen](../crates/codec/src/groups.rs) |
| which batch a row is of | 3.55 | 3.20 | each series' first tick apart from its steps. It cost a random order 0.4, so the first ticks are now modelled too. |
| the order, with whole quarter hours | 11.0 | 9.6 | [the choices of a shuffle](../crates/codec/src/block/shuffle.rs) |
| times in ms | 15.0 | 15.0 | |
| a collector's totals | 1.83 | 1.42 | a width for each sixteen |

The key index took 2 to 3 bits more, by reckoning. It now lists the blocks of one topic once, and a segment of a few such blocks does without it.

| three nodes, three runs: B a reading | before | after | aim |
| --- | --- | --- | --- |
| collectors | 1.22 | 1.17, 1.18, 1.20 | 1.2 |
| a topic with whole quarter hours | 4.07 | 3.16, 3.19, 3.19 | 1.9, and 1.2 to 1.6 for its order |
| a topic with times in ms | 4.46 | 4.24, 4.25, 4.25 | **3.5** |

Times and ticks are half of the last. Predicting a time from its series' last would save 1.5 bits, and deriving the tick from it one more. Both slow every scan by time, and together they would not reach the aim, so they were not built.
On three nodes that shape takes 0.4 B more than in one block, and the aligned one 0.1. That is not explained.

Scans are no slower. In three pairs of runs side by side, Q5 took 3.3, 3.3 and 4.9 ns a row beside 4.8, 4.3 and 3.2, and a sum by tariff, which reads totals, 0.78, 0.64 and 1.13 beside 0.95, 1.24 and 0.78. Scans of a topic were not timed.
