# Sketches: keeping 2%, 1% and 0.1%

The promises: distinct counts within 2% and quantiles within 1% of rank, each at 99%, and top-k counts within 0.1% of the rows.
They must hold after any merges. Figures marked *earlier* are from the research before the design; the rest were measured with
this code, on one core of a busy machine. `cargo test -p tallyfold-summary -- --nocapture` prints the errors and sizes, and
`cargo run --release -p tallyfold-summary --example speed` the times.

## Distinct counts

The usual sketches miss the bound or have no slack (*earlier*; 99th percentile of the error at a million values): HyperLogLog with
2¹⁴ registers 2.03%, CPC at lg_k = 13 1.94%. At 49 values one collision is over 2%, and CPC missed in 2.3% of runs. Three pass:

| | HyperLogLog, 2¹⁵ × 4 bits | CPC, lg_k = 14 | UltraLogLog, 2¹⁴ |
| --- | --- | --- | --- |
| code | `datasketches` 0.8 | `datasketches` 0.8 | ours |
| 99th percentile of the error (*earlier*) | 1.46% | 1.39% | 1.53% |
| wire bytes at 200 values | 812 | 280 | 250 |
| at 10,000 | 16,424 | 5,044 | 4,676 |
| at 100,000 | 16,448 | 9,804 | 8,277 |
| memory of a state that takes merges | 32 KiB | 128 KiB | 16 KiB |
| adding a value | 13-22 ns | 11-20 ns | 4.9 ns |
| a merge | 57-66 µs | 6-15 µs | 4.7 µs |
| encoding / decoding | | 20-48 / 34-62 µs | 68 / 51 µs |

The libraries were timed on one sketch in the cache, with new values only; ours on 100 or 2,400 sketches, with repeats.

We chose UltraLogLog: the fewest bytes, and an eighth of CPC's memory in a rollup, whose cells all take merges. The price is some
550 lines of our own. A state is exact up to 128 values (1,792 if they lie within a span of 65,536), then up to 896 coupons, then
registers. Each form's condition holds for all subsets of a set that meets it, so a state depends on its set alone: after 600 merges
in a random tree it has the same bytes as from one stream. A rule of "whichever is smaller on the wire" would have broken that.

| values | seeds | 99th percentile of the error |
| --- | --- | --- |
| up to 128 | 3,000 | 0 |
| 129 to 10,000, at ten counts | 3,000 | 0.78-1.34% |
| 100,000 and 200,000 | 1,000 | 1.32% and 1.43% |
| 500,000: in a row, at two strides, at random | 2,500 each | 1.45-1.53%; 5 of the 10,000 were over 2% |
| 1 and 3 million | 1,000 | 1.66% and 1.42% |

The last two rows were single runs, too long for the test suite.

**Coding the registers.** We guessed that zstd would be near their entropy. Its search for repeats does harm where most are empty.

| bytes at | 4,000 | 10,000 | 100,000 values | µs to encode / decode |
| --- | --- | --- | --- | --- |
| entropy | 2,599 | 4,564 | 8,193 | |
| zstd | 4,255 | 5,989 | 8,520 | 55-80 / 23-35 |
| zstd, with that search hobbled | 3,932 | 5,120 | 8,368 | 29-55 / 21-27 |
| pco | 2,777 | 4,794 | 8,540 | 260-300 / 60 |
| `constriction`'s default ANS, less its table | 2,604 | 4,568 | 8,196 | 115 / 475 |
| our rANS, with its table | | 4,676 | 8,277 | 68 / 51 |

**Sets that overlap.** On a scattered table, stats by district and hour moved 11 MB, and 9.4 of them were sketches: each partition had each meter in about six hours, and sent its coupon six times.

| way | 9.4 MB become | |
| --- | --- | --- |
| the gateway keeps each worker's key dictionary, and is sent bitmaps | about 0.4 | not built: at the full scale it would hold 200 dictionaries of 40 million keys |
| each message has a pool of coupons, and a bitmap over it for each group | about 5.5 | not built: a pool in the dictionary's order takes 16 bits a value, and sorting it breaks the bitmaps' runs |
| **the regions of the sets' Venn diagram, each as an ordinary state** | **4.0**, and the whole query 5.7 | [built](../crates/query/src/worker/venn.rs) |

A state depends on its set alone, so merging a region into each of its groups gives the same bits, and exact sets gain in the same way. A group with 30,000 values is cheaper as registers, so each group is chosen by an estimate of its bits.
Where nothing is chosen the search is wasted: the hot district's hours alone took 354 ms of CPU where they took about 200. It does nothing for groups that share no values. Scattered Q7 has 13 MB of readings for its quantiles and 8 MB of ids, both near their entropy; only rounds or a shuffle by feeder could halve it.

## Quantiles

*Earlier:* t-digest and DDSketch do not bound the rank (errors of up to 13% and 47% on tied, bimodal and narrow data). KLL at its
usual k = 200 measured 1.01% after many merges, and seeding it alike before each merge broke 1% in 76 of 100 runs. And within 1% of
rank the maximum is a legal p99, which no user wants.

So a state is an exact histogram up to 8,192 distinct values, which covers meter readings: 1,003 B for 10,000 of them. Beyond that
it is thinned to one random row from each block of w, and keeps Σw², which bounds the error by the Azuma-Hoeffding inequality
(`crates/summary/src/quantiles.rs`). It never spends more than 0.5% at 99.5%. We preferred that to KLL at k = 350 (0.77% by its own
statement) because it is one sorted list of weighted values with no levels, so the exact histogram and any sample are already in its
form; because its bound is a sum that holds for any tree; and because half of the promised error is left to spend on the wire.

| rows, workers | answers | 99th percentile of the rank error | worst |
| --- | --- | --- | --- |
| 20,000 on 8 | 6,000 | 0.083% | 0.122% |
| 120,000 on 600 | 600 | 0.161% | 0.239% |
| 3 million on 600 (a single run) | 300 | 0.245% | 0.300% |

Data was uniform, sorted, reversed, tied and bimodal by turns, merged in chains and random trees. Taking each block's first row
instead of a random one gives 2.2%, and fails the test.

We expected the sample to grow as the cube root of the rows. It does not: rows drawn from one heavy value fold back into it. One
stream of 100 million random values took 3.2-3.8 KB on the wire just after a thinning, and at most 350 KB of memory between
batches. What does grow is the wait between thinnings, so a state that is sent just before one holds thousands of raw values.

Draws are seeded by the data, so workers with *identical* data err alike, where the bound counts them as independent. The error of
their merge is then that of any one of them, which is itself within the bound.

## Frequent values

*Earlier:* Count-Min takes 108 KB a site (14 KB compressed) and Misra-Gries 3.3 KB; only the latter names the values, and its bound
is certain. We keep 1,000 to 2,000 counters, so k may be up to 1,000, and counts are exact up to 2,000 distinct values. The textbook
reports a counter after its decrements, which is low for every value. We report the rows seen since a value was last let in.

## What is still slow

For 2,400 cells of 2,000 rows each, we wanted a few milliseconds to merge and finish.

| ms | merge | finish | encode | decode |
| --- | --- | --- | --- | --- |
| distinct sketches (registers) | 11 | 18 | 164 | 122 |
| quantiles of readings | 6 | 3 | 204 | 42 |
| quantiles of doubles that all differ | 38 | 89 | 921 | 111 |

Registers are 39 MB to read, however it is done. The way out is not to send or finish a cell again while it has not changed.
