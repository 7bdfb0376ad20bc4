# Joining many rows to many

*This is about work that was [never released](unreleased-work.md). Pairs [have come back](what-was-in-force.md), and full joins of two large tables have not.*

**The problem.** A [partitioned join](partitioned-joins.md) reads the other table through a lookup, which gives one value for a row. So two large tables were refused unless one had a single row for each key.
That ruled out readings with the visits to their meters, a self-join on a range of time, and any `FULL JOIN`.

## The options

| | why not, or why |
| --- | --- |
| Stream both tables to the gateway in key order, and merge | It moves both tables, and one core makes all pairs. Not built. |
| Shuffle both by a hash of the key | It moves both, also where their keys lie together. Not built. |
| Make the join a pass of a stream, as a window is | Aggregates would need a second way to spill, and their rows an order that every replica shares. Not built. |
| **Each partition fetches its share as before, and a conjunct of the filter makes the pairs** | Only the smaller table moves, and only rows whose keys are elsewhere. A share is a cursor, so it is counted and survives a lost worker. Shuffles, top-N, grouping sets and windows take the pairs unchanged. |

Pairs (`crates/sql/src/lookup/pairs.rs`) come 8,192 at a time, and memory is looked at after each batch, so a key with millions of matches costs only time.
Such a lookup is volatile, which keeps it from rollups, and its fragment is not cached. Anything else that tries to evaluate it fails, and cannot give a wrong answer.
A full join is a left join and the other table's unmatched rows.

Pairs forgo stored totals, so they are tried last: after a lookup has met several matches, and the gateway has been found too small. The shares of the first try are still on the workers.

## Measured

`tests/promises/benchmarks/large-joins.py`, one run on six cores of a busy machine. Both tables have 4.8 million rows.

| | ms | KB moved |
| --- | --- | --- |
| each reading with its forecast, by a lookup | 3,892 | 1,302 |
| each reading with all later forecasts of its meter: 58 million candidates, 26 million pairs | 2,762 | 1,302 |
| sum by plan after a new customer, among 40 million: the median of nine, and the worst | 46; 94 | 0.3 |
| one meter with its name: the median of fifteen, and the worst | **180; 358** | 0.5 |

The last misses its 50 ms. The benchmark asks while the customers are still being flushed: in a profile that took 66% of the CPU, and most of the rest was unpacking the key column of batches in the WAL.
A second reading of the same key took 9 ms and the readings 4, which is the floor of this plan.

## What failed

A table that seemed to describe keys was always fetched in one pass, and got a 413 if a partition wanted too much of it. The new fault test found that. The second try now takes as many passes as the size asks for.

## Limits

- Each partition names its keys to every partition of the other table, in every pass. A self-join of 32,000 rows on eight tiny nodes took 32 passes and 269 KB, though no row had to move. The key directory could tell whom to ask.
- A full join has twice the passes, and a query may pass over tables 64 times.
- Two large tables with no equality between them are still refused.
