# Gaps are filled by an ordinary query

**The problem.** To give each meter every quarter hour took a `LEFT JOIN` that was refused as too large, or a query with `lag` and `generate_series` that few would write.

`time_bucket_gapfill`, `locf` and `interpolate` are [written out](../crates/sql/src/syntax/gapfill.rs) in the syntax tree. So caches, bounds, partial answers and `verify` need to know nothing of them, and no outer filter can pass them.

| how they are written | |
| --- | --- |
| A join of the groups to all keys and buckets | NULL is a key too. Not built. |
| A union with a filler for each key and bucket, `DISTINCT ON`, and windows | The first version. It read the groups twice, and sorted the filled rows five times. |
| A step of its own over the sorted groups | It would be the fastest, but every pass over plans would have to know it. Not built. |
| **Number the buckets, and `unnest` each group over the numbers up to the next one's** | Only the groups are sorted, once. Numbers serve months and local days alike. |

These are 1.9 million filled rows from 640,000 groups, in a release build on six cores of a busy machine, without caches. The last line's SQL was typed out for the same program.

| | s of CPU, two askings | s in all |
| --- | --- | --- |
| the union, only the buckets | 10.9; 12.3 | 12.1; 14.0 |
| the union, with `locf` and `interpolate` | over 38 | no answer in 30 |
| `unnest`, with both | 2.9; 2.8 | 4.5; 3.7 |

The profile is now flat: 16% is the workers' aggregate, 20% the sort and the windows, and 12% the arrays of numbers. All but the first run on one core of the gateway.
