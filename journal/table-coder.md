# A coder that learns from what it codes

**The problem.** Values were coded against a bell round their series' level. That is right for the benchmark, whose values are lognormal noise. Real homes count in steps, stay near their last value, and switch between a few loads.
On quarter-hourly readings of 531 Swiss homes (the R package ResidentialEnergyConsumption, by Konstantin Hopf and others) a copy took 1.26 B, and 2.40 B at six decimals. One negative value sent a whole batch to a worse coding.

## The model

Each series has a unit, a level, its last grade and its usual step, in 12 bytes. They choose one of at most 1,368 [tables](../crates/codec/src/delta/table.rs) of 32 symbols, which both sides fill by counting.
Nothing is fitted to a data set: every table begins as the same bell. A [plan](../crates/codec/src/delta/plan.rs) says what is taken from a value first, and the sender chooses it on a sample of the series.

These are code lengths in bits from a model outside the product, for 6,000 series after 64 rounds. Each row changes one thing.

| | Swiss | lognormal (entropy 8.22) |
| --- | --- | --- |
| the first model: level, the last value's distance from it, step and size as context | 6.53 | 8.31 |
| that distance in whole grades, not in logarithms (**kept**) | 6.46 | 8.31 |
| no running mean of all series' errors (**kept**, with one shift for each batch where it is clear) | 6.46 | 8.31 |
| the window round the last value, not the level | 6.45 | 8.32 |
| without the step as context | 6.60 | 8.31 |
| 7 classes of distance in place of 17 | 6.60 | 8.31 |
| 64 symbols in place of 32 | 6.51 | 8.30 |
| the last two values as context | 6.53 | 8.32 |
| a level that remembers 8 values; 32 | 6.53; 6.53 | 8.33; 8.30 |
| no symbol for "the same again" (it stays, for constant loads) | 6.53 | 8.31 |

Rounds 2 to 5 take 8.7 bits on both, since a unit needs three values. So a stream that takes over a producer also takes over its predictions: on homes with units its first two rounds take 0.52 B in place of 1.39.

## In the product

Bytes a reading in a delta, with its order and its time, after a third of 192 rounds. The old figures are those of three nodes, with about 0.01 B of message.

| | lognormal, before | after | Swiss, before | after |
| --- | --- | --- | --- | --- |
| 2,000 meters | 1.09 | 1.06 | 1.26 | 0.85 |
| six decimals | | 1.06 | 2.40 | 0.85 |
| 50 meters by 96 rounds | 1.17 | 1.07 | 1.15 | 0.85 |
| times jittered by seconds | 1.41 | 1.31 | 1.52 | 1.10 |
| four more columns, with a register | 4.56 | 2.38 | 5.19 | 2.21 |
| 0.2% each of negative values, unset clocks and new meters | | 1.13 | | 0.91 |

## What failed

- **Measures chose their partners in the order of their columns.** The energy took the reactive energy, and so could not be the register's partner: 3.32 B. With the greatest gain first it is 2.38.
- **A level for each series hurts where series do not differ**, as for counters whose steps are uniform: its noise blurs the edge of the range. A batch may now name one level for all. Such counters and gauges take 1.30 B over their first 12 batches, where the old coder took 1.28 and the noise is 1.25.
- **The search for a symbol never became one comparison of vectors.** A sum of comparisons was compiled to 32 scalar steps, and a mask whose bits are counted to a call. Three rounds of scalar comparisons are no slower than either.
  On a crowded machine a value takes about 28 ns to encode and 40 to decode, which is three times what a prototype with fixed tables took on a quiet one.

New tables cost about 0.15 bits a value over a stream's first 100,000. In a benchmark of 40 s the copies were therefore no shorter than before: 1.12 B with either coder.
