# Windows, exports and first rows

## The problem

`lag` took 233 ns a row and `SELECT *` 300, where the aims are 15 and 45. One core sorted all of a partition's rows, and one sandbox evaluated them.
The same export took 552 ns as CSV and 1,164 by `COPY`, which made five strings of each timestamp. The hundred newest rows took 5.6 times DuckDB's CPU, and the fifty greatest by a double 16 times.

## The options

| | why not, or why |
| --- | --- |
| A scan in the order of series, with no sort | The meters of different tiles interleave, and replicas cut their tiles differently, so no other could resume a stream. Not built. The aims probably need it all the same. |
| **The one external sort, on all cores** | It serves any order and any table, and the sequence stays that of every replica. |

1. Each core [sorts its own rows](../crates/query/src/worker/sort_fold.rs), with text as dictionaries. The pages' first rows [cut the merge into ranges](../crates/query/src/sort/column_merge.rs).
2. A [pass](../crates/query/src/windows.rs) of known cost takes a range from merge to aggregate in one step, in the node.
3. [Sliding frames](../crates/summary/src/frames.rs) add each row twice at most.
4. Last readings begin at the newest tile, and [pass over series](../crates/query/src/fold/best_so_far.rs) that cannot win. A `LIMIT` [computes its first key alone](../crates/query/src/fold/first_rows.rs).
5. Times and decimals are [written into the buffer](../crates/sql/src/spelling.rs).
6. An aggregation keeps its tables small [unless keys recur](../crates/query/src/worker/aggregation/recurrence.rs), and finds clustered integers in [pages](../crates/query/src/fold/keys/pages.rs).

## What it gains

28 million readings of 40,000 meters, on a machine with a load of about 200. **There is only one run of the new program, right after loading, and the two did not alternate.** The answers agree with DuckDB's.

| | by | before | after | DuckDB |
| --- | --- | --- | --- | --- |
| steps by `lag`, ns a row | 1, 2 | 233 | 160 | 227 |
| `SELECT *`, ns a row | 1 | 300 | **304** | 99 |
| last readings, ns a row | 4 | 4.0 | 2.3 | 12.5 |
| a moving sum of 45 rows, ms | 1, 2, 3 | 1140 | 558 | 1173 |
| the hundred newest rows, ms | 4 | 357 | 27 | 64 |

The aims are missed by far. Changes 5 and 6 have not been timed, and the new program has not been profiled.

## Not built

An aggregate over a window that does not group by the window's partition, such as a plain `count(*)`, is one range. If that is large it still goes through one sandbox. The states of its ranges could be merged.
