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
