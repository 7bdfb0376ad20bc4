# Many groups, windows and exports: cheaper steps, and the same design

**The problem.** 16 million groups took 5.6 times DuckDB's CPU, h2o's q10 8.4 times, and a `lag` over one hour nine times ClickHouse's. A group was hashed for each column and
again as a tuple, sorted by a comparator, coded through big integers, and sorted again at the gateway.

## The options

| | why not, or why |
| --- | --- |
| One aggregation, partitioned from the start, in place of forking, spilling and starting again as a shuffle | Still the right design for the marks. It replaces 1,700 lines on which the recovery of a shuffle rests, and there was no time to test that. It was [built later](partitioned-aggregation.md). |
| Suspend a fold that has grown too large, so that the shuffle need not scan again | The first refusal cancels its siblings, so the waste is bounded by a fold's memory and shrinks with scale. Not built. |
| A scan in series order, for windows and exports | It needs another order for resumed streams. Not built. |
| **Make each step work on integers** | No protocol changes, and each step can be checked against the old one. |

## What changed

Most changes were measured only together. Those with a figure were measured alone.

| change | gain |
| --- | --- |
| An index that prefetches, and an array in place of it for dense tuples | |
| [Sorting packed words](../crates/query/src/fold/keys/order.rs), on workers and at the gateway | |
| Sums that fit a word skip big integers; a histogram has no window below 160 rows | |
| Spilled pages of 512 groups at most, not 4,096; a fold that spills may fork | |
| jemalloc's `oversize_threshold` at 32 MiB, so that a large vector's pages are used again | bands: 424 to 338 ns a row |
| [Sorting narrow rows as columns](../crates/query/src/sort/columnar.rs); `lag`, `lead` and `row_number` for a whole batch; a `GroupsAccumulator` | the last three rows below |
| CSV and JSON written straight into buffers | not timed |

CPU in ns a row, at a tenth of the size, on a machine with a load of about 100. The binaries did not take turns. "After" is the best of four in each of two sittings, less the CPU of idle nodes;
"before" is a median with it.

| | before | after (worst) | DuckDB |
| --- | --- | --- | --- |
| top 100 of 400,000 meters | 29 | 8.2, 11 | 22 |
| sum by meter | 46 | 18, 25 | 18 |
| by meter, day and band: 2 million groups | 530 | 150, 207 (242) | 125 |
| last readings | 119 | 39, 43 | 28 |
| the bill | 215 | 137, 143 | 110 |
| 20,000 groups of sketches | not measured | 187, 164 | 215 |
| h2o's q10, 2 million rows | 2,158 | 1,557, 1,314 (1,516) | about 300 |
| steps by `lag` | 484 | 131, 180 (217) | 170 to 195 |
| gaps by `lag` | 328 | 55, 114 (128) | 175 |
| `SELECT *` | 648 | 127, 230 (262) | 94 to 120 |

The script itself, run soon after loading and at a load of 190, gave worse medians: 85, 37, 256, 55, 186 and 248 for the first six rows. That is 3.3, 1.7, 3.0, 1.8, 1.2 and 0.93 times the better
of DuckDB and ClickHouse. Why the top 100 took eight times as much there is not known. [levels.md](levels.md) has the last three rows with the binaries in turns.

The mark was half of DuckDB, which none meets in every sitting. The profiles are now flat: coding pages, rows of the tail, and page faults. So further gains need the first option.
The 2 million groups moved 2,047 KB, against 1,972 before, in loads whose placement differed.

## What failed

- Slack of half the range at both ends of a dense array. It was taken out again.
- Pages of one size for a merge did not fit small runs. They now follow the run's size.
- A test that few bytes move before the client reads failed. The first guess was that slices had become too fast, so a shuffle now starts seven slices for each that is read. That did not mend it:
  condensing made three times the runs, and each sent a full sample of keys. Samples now follow a run's size.

## Thirty other queries

They were written afterwards, over meters, logs and sales, and asked over HTTP. Twenty-nine were checked against DuckDB, and agreed. Most over dense meters take 0.03 to 0.7 of its CPU.
The worst are an average over a window's whole partition (7.5 times), the newest 100 rows (4.75), an export of h2o's table (3.8), a sorted export (2.25) and sessions by `lag` (2.2).
