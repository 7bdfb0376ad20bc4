# Windows and exports in the order of series

*This is about work that was [never released](unreleased-work.md).*

**The problem.** `lag` and `SELECT *` [lost to DuckDB and ClickHouse](windows-on-all-cores.md). A tile has each meter's rows side by side, in about a byte each. They were spelled out to 32 bytes, sorted, spilled, read back and sorted again.

## The options

| | why not, or why |
| --- | --- |
| Read one producer at a time, in the order of its tiles | Replicas cut their tiles differently, so no other could resume, and `ORDER BY` would gain nothing. Not built. |
| Keep the tiles open, and read each meter's runs from them | A slow client would keep files that are to be erased. Filters on rows, and joins, would run at reading. Not built. |
| **Sort the runs, and keep their rows packed** | The sequence stays that of every replica. A page of whole meters merges with rows from the WAL and from disk like any other page. |

1. A kept slice (`crates/codec/src/scan/kept.rs`) has a series' columns once for each run, and the rest bit-packed. The runs are sorted (`crates/query/src/sort/series.rs`), and cut into pages of 128 KB. A key with over sixteen pages is sorted as rows.
2. A page is [sorted by its runs first](../crates/query/src/fold/keys/order.rs), and late readings are then inserted one by one.
3. Groups that span a window's partitions, as a plain `count(*)` does, are kept in a table for each core. They and the windows of strays went through one sandbox.
4. The forks of a `LIMIT` inherit its cutoff, and any descending key scans from the newest rows.

## What it gains

CPU in ns a row, for 7 million of 28 million readings, the two programs in turn on six cores. The machine's load was about 200. The peers are from a run with 2.5 times the meters.

| | before | after | mark | DuckDB | ClickHouse |
| --- | --- | --- | --- | --- | --- |
| steps by `lag` | 146, 161, 143 | 55, 51, 58 | 15 | 337 | 131 |
| gaps by `lag` | 95, 91, 96 | 33, 34, 30 | 15 | 298 | 151 |
| `SELECT *` | 276, 303, 314 | **266, 227, 267** | 45 | 106 | 1,966 |

Without the inserting of late readings, steps took 58 and gaps 36 in another sitting, so nearly all is from sorting runs. Sessions in a web log went from 2,268 ms to 1,206, in two sittings, mostly by 3.
By 4 its hundred newest rows went from 98 ms to 45 in one sitting and to 124 in another, before the scan turned backwards. That last step was not timed.

## The rooflines

**`lag`.** A loop in C over the packed runs takes 0.4 ns. Here each step is a pass over Arrow's arrays, with decimals of 16 bytes. Of 58 ns, the scan took 6, unpacking 7, sorting and picking 17, `lag` 2, the step and its `FILTER` 10, and the sum 6.
So even a free sort would leave twice the mark. It needs expressions on 64-bit integers.

**`SELECT *`.** I took the sort for its cost, and it was an eighth. A row has 55 bytes as Arrow. Of its time, unpacking takes 6%, coding the page 5%, decoding it 10%, Arrow's stream and the socket 18%, and waking threads 15%.
The socket alone is half of the mark. Four of the six columns have one value a meter, and are spelled out, picked and coded for each row. They would have to stay runs up to the wire.

A gateway sent 3.5 million rows a second as Arrow, 2.2 as CSV and 1.8 by `COPY`, against 10 and 5, with the client on the same cores. A cursor makes a page only when asked, so one partition's pages are made and decoded in turn. Reading ahead is not built.
