# One aggregation for few groups and for many

## The problem

Questions with millions of groups took 2 to 12 times DuckDB's CPU. Profiles showed no single hot spot. A group was hashed, sorted and coded at each of three stages:
on its core, when it was spilled, and at its merger. Text was spelled out and hashed again between them. And a query that turned out too large read its rows up to three times:
to be gathered, for rounds, and for a shuffle.

## The options

| | why not, or why |
| --- | --- |
| Partition by a hash of the key | Sorted keys are what makes a group cheap on the wire, and bytes are the main number. A range would have to be sorted anyway. Not built. |
| Always hash, and sort the table when it is full | The old way. With one or two rows a group, the table costs a cache miss for each column and saves nothing. |
| Always sort | It would forgo stored totals, with which few groups cost 2 ns a row. Not built. |
| **Each core folds or sorts, and ranges of keys are merged by sorting** | A range is the unit of threads, of spilling and of a shuffle. The shuffle's protocol, and so its recovery, stay as they were. |

The [aggregation](../crates/query/src/worker/aggregation/mod.rs) has four parts:

1. A core's small table is a sample of the groups, by which it [chooses](../crates/query/src/worker/aggregation/strategy.rs) to fold or to sort.
2. One [merge](../crates/query/src/fold/merge.rs) finishes a range, from a worker's runs and from a shuffle's partitions alike.
3. Text [stays a dictionary](../crates/codec/src/coded.rs) from the tile to the merger.
4. An aggregation [outlives a refused call](../crates/query/src/worker/aggregation/unclaimed.rs) by a second, and the shuffle takes it over.

The gateway still learns from a refusal that it must shuffle. Deltas, and rollups that must be subtracted from, still fold into one table.

## What it gains

Six nodes with two partitions: 11.8 million readings of a million meters, 4 million rows of h2o, and 3 million log lines whose URLs follow Zipf's law.
Milliseconds of CPU on all nodes, the old and the new program in turn, on a machine with a load of about 200. DuckDB's were taken earlier, at a load of about 80. The answers agree with DuckDB's.

| | before | after | DuckDB | MB moved, before and after |
| --- | --- | --- | --- | --- |
| 5 million groups by meter, day and band | 2820, 2970, 2013 | 2213, 2984, 2551 | 953 | 5.1, 5.0 |
| h2o's q10, 4 million groups | 8896, 6708, 6784 | 3802, 4478, 4809 | 1117 | 22.2, 22.4 |
| the top ten pairs | 4007, 4224 | 1602, 1518, 1612 | 486 | 2.6, 2.6 |
| 480,000 URLs | 3878, 2439 | 2467, 1704, 1975 | 317 | 3.1 to 3.6, both |

**The aim of half of DuckDB's CPU is missed by 5 to 15 times,** and the first row has gained nothing. Of other queries there is one run each, which differ by a third from noise alone:

| | before | after | DuckDB |
| --- | --- | --- | --- |
| medians by key | 2944 | 1551 | 825 |
| h2o's q6 | 1547 | 997 | 410 |
| the bill for a million meters | 3002 | 2796 | 1502 |
| by user and URL | 7269 | 7702 | 623 |
| sketches on every partition | 2531 | **3355** | 2922 |
| distinct values by key | 1061 | **1642** | 258 |

The four parts share their data structures, and were not timed one by one.

What is left in q10: ranking text 19%, coding it 14%, the export 15%, sorting 11%. One vocabulary for a whole aggregation would rank each word once, and not for each run and range. It is not built.
In the first row: folding 33%, of which growing the states and their page faults are 20; the export 17%; sorting 15%.

## A wrong answer

Where each row is a group, the merge does not pick a key's column a second time as an argument. It tested for that by comparing positions among the rows with positions among groups and rows.
With a few of each they agreed by chance, and a row got its neighbour's key. All 495 query tests passed; the simulation, whose deltas are tiny, found it in five of its 18 seeds.
The merge now has a test of every such small case. Run the simulation before a change to a fold is merged.

## Stats had become slower

Against `febcaf38`, in turn, in ns a row: Q5 1.9, 1.7, 1.7 had become 2.0, 2.1, 1.9, and stats 3.8, 3.1, 3.3 had become 5.6 three times.
The compiler had ceased to inline a closure in `Histogram::push`. With that mended alone, stats takes 3.4. Q5 takes 1.9, and the cause of its tenth was not found.
