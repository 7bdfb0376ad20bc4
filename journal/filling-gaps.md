# Gaps are filled by ordinary steps

**The problem.** To give each meter every quarter hour took a `LEFT JOIN` that was refused as too large, or a query with `lag` and `generate_series` that few would write.

`time_bucket_gapfill`, `locf` and `interpolate` become [steps of the typed plan](../crates/sql/src/typing/gaps/mod.rs). So caches, bounds, partial answers and `verify` need to know nothing of them, and no outer filter can pass them.

| how they are written | |
| --- | --- |
| A join of the groups to all keys and buckets | NULL is a key too. Not built. |
| A union with a filler for each key and bucket, `DISTINCT ON`, and windows | The first version. It read the groups twice, and sorted the filled rows five times. |
| A step of its own over the sorted groups | It would be the fastest, but every pass over plans would have to know it. Not built. |
| Number the buckets, and `unnest` each group over the numbers up to the next one's | The second version. Only the groups are sorted, once. It was written out as text, before names and types were known. |
| **`unnest` each group over the buckets up to the next one's** | The same, but one function steps through the grid, so no list of all buckets is made or joined. |

These are 1.9 million filled rows from 640,000 groups, in a release build on six cores of a busy machine, without caches. The last line's SQL was typed out for the same program.

| | s of CPU, two askings | s in all |
| --- | --- | --- |
| the union, only the buckets | 10.9; 12.3 | 12.1; 14.0 |
| the union, with `locf` and `interpolate` | over 38 | no answer in 30 |
| `unnest`, with both | 2.9; 2.8 | 4.5; 3.7 |

The profile is now flat: 16% is the workers' aggregate, 20% the sort and the windows, and 12% the arrays of numbers. All but the first run on one core of the gateway.

## From text to the typed plan

The text had ten bugs, nearly all from guessing a name or a type. Now `time_bucket_gapfill` is resolved as any key is, and its aggregate is replaced when it is typed.

| how `locf(sum(x))` reaches the aggregate | |
| --- | --- |
| As an aggregate of its own, which DataFusion would collect from every clause | It refuses nested aggregates. |
| As a window function | It could not stand in `HAVING` or within another window, and would sort the filled rows. |
| **A pass over the resolved plan moves each call down to the aggregate** | It also takes the bounds from `WHERE`, before typing can fold `false AND …` away. |

These are seconds on one node, for the text in a release build, and for the typed plan in a debug build, which flatters the text.

| | text | typed plan |
| --- | --- | --- |
| a year of minutes for one key | 9.5 | 0.07 |
| the same in Zurich | 1.2 | 0.27 |
| 480,000 rows from 160,000 groups, with `locf` and `interpolate` | 0.40 | 0.81 |
| 12 rows | 0.045 | 0.043 |

The guess that the source would shrink was wrong. It has about 590 lines where it had 417, since a plan is wordier than its SQL, and 100 of them step through the grid.

Of 42 views that release 0.6 had stored or refused, each has the same rows after the upgrade or is newly answered or still refused, except that buckets of dates and wall-clock times have their own types, and that a view which groups by an output's name fails if an input column has that name, as it does with `time_bucket`.
