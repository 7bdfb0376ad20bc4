# Merging runs of series, and a second aggregate on the workers

**The problem.** On `scripts/analysts`, windows, exports and many groups took 2 to 5 times the CPU of the better of DuckDB and ClickHouse. Half of a window's time was a sort of rows that a tile already gives meter by meter. An aggregate of an aggregate sent every inner group to the gateway.

## The options

| | why not, or why |
| --- | --- |
| Open all tiles, and read each meter from them | A slow client would keep files that are to be erased, and a join or filter would run at reading ([before](series-order.md)). |
| Teach the sort of one batch to look for runs | Built first, and thrown away untimed. It still joins all batches and then picks each row, which are most of the passes over memory. |
| **One cursor that merges the runs of several batches** | It sorts only the runs' heads, and copies each row once with its neighbours. Sorts, spilled pages and sorted groups all use it, and its order is that of the plain sort. |

1. [The cursor](../crates/query/src/fold/keys/series.rs) declines rows whose runs are short, or whose ties need a further key. Decimals stay in eight bytes up to the window.
2. Windows run in pieces that fit the cache, and groups that span their partitions are kept in a table for each core, not in a sandbox.
3. A [regrouping](../crates/sql/src/regrouping.rs) aggregates a shuffle's groups where they are finished. It needs version 12, and outer statistics whose states can be stored as columns.
4. What a join looks up for a series is [kept for the block's other tiles](../crates/codec/src/scan/series_values.rs).
5. `load` [sends a keyed file's batches side by side](../crates/tallyfold/src/load/key_order.rs) unless they share a key.

## What it gains

CPU in ms on the keyed table, the two programs in turn on six cores of a busy machine. The changes were timed only together, and before the limits below were lowered.

| | before | after | the better peer |
| --- | --- | --- | --- |
| gaps | 3,319; 3,557; 3,481 | 2,194; 2,394; 2,331 | 1,975 |
| register deltas | 7,080; 8,247; 7,980 | 3,843; 3,997; 4,012 | 2,114 |
| rolling hour | 1,621; 1,821; 1,799 | 1,151; 1,060; 1,274 | 885 |
| half-hour demand | 6,297; 6,451; 6,764 | 3,322; 3,783; 3,944 | 2,416 |
| transformer loading | 1,494; 1,297; 1,337 | 787; 770; 797 | 575 |
| sales by category, mostly by `date_trunc` remembering its month | 997; 1,073; 1,023 | 377; 483; 428 | 475 |
| a day's rows | 5,286; 4,868; 5,921 | 3,820; 4,291; 4,529 | 938 |

Half-hour demand moves 134 KB, not 10.8 MB. In single runs, the geometric mean over the keyed table, the topic and the others went from 2.24 to 1.81, and that of twenty new queries from 1.67 to 1.56. A keyed load went from 0.49 to 0.85 million rows a second from Parquet, and from 0.43 to 0.81 from CSV; one with no key reached 1.5.

**A wrong guess.** I took merging for so cheap that groups of up to 12 rows, and percentiles of up to 768, should be merged and not hashed. Hourly values then took 4,405 ms for 3,071, and daily medians 3,186 for 1,497, which only the new queries showed. A merged row costs about 120 ns in all and a hashed group about 300, so the limit is three rows. Percentiles are merged only once their table has filled up. These lower limits are not timed.

## What is still slow

- **The aim of 0.5 times the better peer is not met.** A row is still decoded, merged, spilled, read and merged again, and each pass takes 10 to 30% of a window's time. A correction cuts a run in two and is a run itself. The paths for best rows and for stretches of times do other work than the cursor, and stay.
- **Four million meters with no key** are not finished locally because they are not local: `load` changes its producer every 2^18 rows, so most meters lie in both partitions. With a key, all but 64,512 are. Their bands of use then move 0.46 MB, not 23, and the top 100 moves 349 KB, for those strays. Either way the CPU is three times DuckDB's, since a meter has one row in each day's run. Forty million were not run.
- **A topic's small queries** take 15 to 30 times the peer's CPU, of which 40% is reading which series a tile has.
- **An export** gives 4 million rows a second as Arrow. Each partition's pages are made and decoded in turn.
- **`COPY` into a keyed table** parses, looks up and notes its keys on one thread, and is unchanged.

## Tests

The cursor is compared with Arrow's row format, and `same_bits::second_aggregates` compares random aggregates of aggregates between clusters with and without shuffles. No error has been planted in either yet.
