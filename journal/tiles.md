# Series tiles

**The problem.** After a day of the deep scale, a plain sum by tariff took 85 ns a row, ten times DuckDB's. The store knew which rows belonged to which meter, and then
forgot it: it spelled out a string, a 128-bit decimal and a group id for every row, and the fold hashed them all again. A profile had no hot spot, only that.

## The layout

A block is [a matrix of series by ticks](../crates/codec/src/block/mod.rs), cut into tiles. These were the choices within that idea.

**Totals along both axes.** The plan was to store totals for each series. A sum by minute would then scatter every row into an accumulator, which we reckoned at 2.4 ns, against a
mark of 1.5. Totals for each tick cost a hundredth of the space, and the same code writes and reads both. A sum by minute now takes 0.15 ns a row, and a table with no series gets its plain sums from them too.

**Tiles begin at whole hours.** Stored totals serve a query only if the whole tile falls in one group. Segments end wherever their commits do, so with one tile for each block every window would cut
two of them, and a grouping by hour all of them. Cutting at hours makes about 2.4 tiles of a block, and costs about 0.04 B a row more for totals. Hours with few rows are pooled by days, which is where late batches go.
A flush is too short for any hour to be thick, and at first its one tile had the late batch too, so that no window could use its totals. Now a period that has a third of the block also stands alone.

**Compact runs, not a full matrix.** The [trial of Vortex](vortex-or-pages.md) kept a cell for each missing reading. That is smaller and simpler for meters, but a series may come and go, report twice in a tick,
or be one of many that a producer mixes. So a series has only the rows that it has, and its [ticks](../crates/codec/src/block/presence.rs) are a band with gaps, or else a list.

**Our own unpacking, not `fastlanes`.** Its kernels want 1,024 values of one width, and a run has about a hundred. The trial packed blocks across series of equal width, which means sorting series by width and a
permutation on every read. Ours takes about 0.25 ns a value. A version with the width as a constant, for each of 32 widths, was no faster here, since neighbouring series differ in width and the jump was mispredicted.
Loops are compiled for several instruction sets with `multiversion`, and chosen at run time.

**Which columns make a series** is still found from the data, on a block's first four batches. One rule is new: tuples must come in a steady order, or at most once in a tick.
The visitors of a web site repeat as well, but sorting by them would scatter the timestamps and gain nothing.

**A table with no series is a matrix with one.** There is no second format. A batch in the log is read as a tile too, so there is one path from the disk to the states.

**Codings in a tile favour speed.** pco and bins decode at 2 to 4 ns a value, which alone is DuckDB's time for a whole query. A tile takes them only if they save six bits a value.
The web log grew from 9.0 to 10.9 B a row for that, and its count and sum by service fell from 10.6 to 5.0 ns.

## A table with no series, beside DuckDB

The first form of the scan lost to DuckDB on six of the web log's eight queries. These are ns a row on one core of one virtual machine, over 20 million rows. Runs differ by about a fifth.

| | first form | now | DuckDB | what changed |
| --- | --- | --- | --- | --- |
| count by status | 4.0 | 1.6 | 7.1 | A dictionary of integers is no longer decoded and then found again. |
| count and sum by service | 8.0 | 4.5 | 11.0 | A slice is a whole tile if its dictionaries bound its groups, so nothing is picked row by row. |
| mean of integers by host | 8.2 | 4.9 | 5.0 | |
| mean of doubles by endpoint | 25 | **8.0** | 7.3 | Doubles of like magnitude are summed [in fixed point](../crates/summary/src/exact/fixed_point.rs), still exactly, and not sorted by group. |
| count and sum by service and status | 12.5 | 5.9 | 11.4 | |
| mean of doubles by host and status | 39 | **11.6** | 11.3 | |
| count and sum by minute and service | 23 | 8.5 | 19.4 | `date_trunc` is computed once for each [bucket](../crates/codec/src/scan/buckets.rs), and from the zone map if a tile lies in one. |
| errors by endpoint | 7.5 | **3.5** | 2.6 | |

DuckDB's sums of doubles are not exact. The same work gained only a tenth on the meters' stats, and nothing on Q5, where we had expected a quarter:
decoding in pieces that fit the first cache, and a filter by bitmap, moved the cost without removing it. A fifth of Q5 is reading and checking the runs of the four tariffs that it does not want.
Only the disassembly showed that our "vector" unpacking did its shifts one by one. It is now twice as fast.

## What it costs

- **Short runs are larger than before.** A flush has 10 to 16 readings of each meter, and bounds, sums and the key index for each: 2.6 B a row at ten readings, where the old format had 2.2.
  Merged segments have hundreds, and take 1.4. The budgets in [density.rs](../crates/store/tests/store/density.rs) were raised for short runs, and one was added for long ones.
- **A sparse table is read a day at a time.** With one reading each half hour, a tile of an hour would be mostly totals. A scan of six hours reads the day's runs, and decodes a quarter of each.
- **Some shapes are larger than before.** An independent check compared 19. A sales table takes 5.75 B a row, where 54f7501 took 3.3, probably because a product's category and price are now stored for each row.
  Irregular times, doubles and mostly-zero values take 9 to 18% more, and a table with many NULLs a quarter more.
- **One flaw costs more.** It was a page of some thousand rows, and is now a tile of up to half a million, on that replica, until it is repaired.

## Wrong guesses

- We expected a pass of compaction to take 35 ns a row. It took 170, nearly all of it memory traffic: six columns of 64-bit codes for a million rows, twice, since a block is read back before it is trusted.
  [Batches](../crates/codec/src/block/batches.rs) now keep the columns of series and ticks as they were stored, so a merge moves one column. That halved it.
- A frame of reference for each series gains nothing on the benchmark, whose runs nearly all have a zero. It stays because the minimum is stored anyway, and it does gain on meters that never rest.
- We expected the inner loops to be the cost of a sum from stored totals. It was a dozen small passes over the series of each tile, 29 ns for each. Runs are now kept by column, and totals merged by group before they touch an exact state.
- Forking a scan made the top 100 meters dearer, since each fork built its own table of 200,000 groups. A scan now forks only once its work outweighs its table.

## Left alone

- An argument that is an expression, such as `sum(kwh) FILTER (WHERE tariff = 'night')`, is computed by Arrow for each row.
- A query that wants both a series' attribute and a tick's, such as `min(tariff), max(ts)`, takes one of them row by row, at about 5 ns.
- Doubles have no stored totals, since their exact sums are long. They have no zone maps either.

The figures are in [performance.md](past-runs.md#the-deep-scale).
