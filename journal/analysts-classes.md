# Where each class of the analysts' queries stands

**The problem.** `scripts/analysts` misses its aim of half the better peer's CPU, and nobody had profiled all its classes on one build.

## The classes

These are geometric means of the ratio of CPU to the better of DuckDB and ClickHouse, on 717e9923. It is one run with two askings of each query, on six cores that no compiler had, of a machine whose load was over 200. Queries of over 5 s were asked once, and the run was cut off within the exports.
A second run of eight of these queries differed by up to half. The mean of all 53 cells is 2.25.

| class | mark | `keyed` | `topic` | no key | what the profile shows |
| --- | --- | --- | --- | --- | --- |
| one meter, transformer or district | 1 | 1.7 | **17** | | A topic has each meter in every tile. 43% decodes the ticks of all its 50,000 series, and 37% finds all its losers, until each replica has cached them. |
| few groups | 0.25 | 0.82 | 1.6 | | On the topic, 25% is the ticks of rows and 17% looks each block's meters up in the join. "Share of estimates" decodes a text for each row, at 48%. |
| each meter | 0.4 | 0.87 | 2.0 | | A topic's series have five rows a tile, and so no stored totals: 26% adds them up, 14% cuts masks, and 11% numbers the meters. |
| many groups | 0.5 | 1.9 | 3.1 | 4.1 | Flat. Hourly values take 19% to fold, 10% to sort and spill, 25% to read and merge, and 18% to encode. No function has 3%. |
| windows | 0.3 | 2.0 | 2.6 | | Rows are merged twice, at 27%, and gathered, at 13%. The functions and their aggregate are 13%. |
| percentiles | 0.5 | 1.2 | 3.1 | | A meter's values are pushed onto its own growing histogram, at 50%, and sorted at the end, at 20%. |
| exports | 1 | 7.3 | | | 18% codes pages for the wire and 15% merges a spilled sort. About a quarter is the kernel's waking of threads, since one page is under way for each partition. |
| sales and logs | 1 | | | 3.6 | See below. |

- **Top paths and best customers** take 6 to 9 times the peer's CPU. Their tables outgrow a memo, so rounds give up and all groups are sent, at 44 and 23% on the workers alone. The rest is cache misses in the hash table.
  Rounds could keep the table between them, as a shuffle does. But a dashboard would then scan at each refresh, where its merged partial takes deltas, so the gateway must first learn to tell the two apart.
- **Customers of shops** spends 58% on turning numbered sets into sorted values for the wire.
- **Sessions** has visitors in both partitions, so nearly all its rows are strays, and pass through the gateway and a sandbox.

So no class but the topic's small queries has one step to remove. To reach the marks takes the sorted topics and the flat states that were not built.

## What was tried

**Only the wanted meters' ticks** are now [read](../crates/codec/src/block/presence.rs) from a topic's tile. These are ms for a scan of one block of 470,000 rows of 20,000 meters, in the build for tests, three times in turn. The whole query was not timed again.

| | all ticks | only theirs |
| --- | --- | --- |
| one meter | 7.9; 7.2; 7.8 | 5.2; 4.6; 4.4 |
| 60 meters | 8.3; 6.9; 8.2 | 6.0; 7.2; 5.6 |
| 60 meters, in some of the batches | 7.1; 7.1; 8.9 | 12.0; 10.1; 10.0 |

I had expected a tenth. But a read of any one value first finds where each value of the column begins. The last line read the ticks twice, so a scan of some batches still reads all.

**An export's ranges side by side** are in 81729d7e, and were taken out. Ranges that give no rows grow 16 times, so the last day of three falls into one range, which is sorted on disk and sent page by page. That commit keeps them short, and passes on the pages of four at once.
A day's 9.6 million rows, in the builds for tests, twice in turn with three askings each:

| | s of CPU | s in all |
| --- | --- | --- |
| in turn | 10.9 to 12.5 | 12.7 to 13.8 |
| side by side | 12.7 to 13.0 | 8.7 to 10.5 |

The class is furthest from its mark in CPU, and that rose, probably since each range decodes the tiles that it shares with its neighbours. No release build was timed.

**The thresholds that choose between merging and hashing are still not timed.** The base load of the topic, at 4.7 to 10 s beside 2.2 to 3.8 for `keyed`, is the query to time them on.
