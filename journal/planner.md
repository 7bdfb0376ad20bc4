# One planner and one cache

**The problem.** The gateway had grown a mechanism for each slow case. A query fell through `gap`, `as_written`, `in_memory`, `in_rounds`, `cached` and `gathered`, errors chose the way, and
no plan could be printed or tested. Four mechanisms each kept state and a queue of their own, and five kinds of dashboard [still fell off a cliff](other-workloads.md#the-cliffs-that-are-left).

Now a [pure function](../crates/query/src/gateway/planner/mod.rs) makes a tree of steps, and all that a gateway keeps of a fragment is an entry of [one cache](../crates/query/src/gateway/cache/mod.rs).

## The figures

`tallyfold bench --crowds --nodes 12 --queries-per-s 30 --seconds 30`, old and new side by side. "Old" is `b942746`. These are single runs on a machine whose load was 200 to 320 on 32 cores, so CPU times are
several times those of a quiet one, and only their ratios mean anything. Where the old gateway failed queries, its figures are too low. Bytes are for one query, with TCP/IP's headers.

| crowd | bytes, old → new | CPU ms, old → new | failed of 900, old → new |
| --- | --- | --- | --- |
| stats by service, from a whole minute | 660 → 463 | 7.3 → 6.6 | |
| the same from a millisecond that the client works out | 14,127 → **1,179** | 193 → **19** | 596 → 0 |
| the same from `now()` | 16,006 → **1,745** | 86 → **25** | |
| sums by service, from a millisecond | 728 → 752 | 54 → **9.2** | |
| stats by minute, from a whole minute | 2,567 → **819** | 8.3 → 7.9 | |
| the same from a millisecond | 30,535 → **5,483** | 153 → **33** | |
| sums that no rollup fits, from a millisecond | 694 → 957 | 99 → **15** | 153 → 0 |
| the minutes of one of 200 hosts | 1,739 → 835 | 36 → 8.1 | |
| an exact median by service | 23,545 → **465** | 43 → 15 | |
| the ten users with the largest sum, as `partial` queries | → 2,507 | → 110 | 900 → 0 |

The mark for an unaligned window was three times an aligned one. Stats by service are at about that mark (2.5 and 2.9 times from a literal, 3.8 from `now()`), partly because headers are most of an aligned query:
in payload alone it is 1,348 B against 126. Stats by minute miss it, at 6.7 and 4.1 times. There the cut bucket has few rows, so its sketches gain little from the aligned part.

The benchmark at the small scale, side by side with seed 1: 0.237 MB/s and 2.19 cores before, 0.236 and 2.33 after. Both runs count.

## What each deleted mechanism gained, and what stands in its place

| | it gained | now |
| --- | --- | --- |
| `repeats` | A crowd's top ten took 730 KB/s instead of 3,935. | The result of rounds and the edge of a window are ordinary entries, behind the same single flight. `refuse` and `partial` queries share them. |
| `pace` | A crowd on `now()` took 542 KB/s instead of 1,846, and each waited 50 ms. | `ExtendPartial`, which needs no wait and serves literal times too. |
| `gaps` | Over whole seconds a sliding window took 274 KB/s instead of 1,060. | It stays, as one rule and one probe with no state of their own. Without it each such query would ask every partition, where now it moves nothing until a batch comes. |
| `widening` | 200 hosts took 1.5 cores instead of 3.5. | One rule with no trials: see below. |
| routes, and a memory of trouble | They spared a search, and calls to a dark partition. | The planner searches each time. A refresh tells its own waiters what it lacked. |

## A window that starts anywhere

Three ways were weighed, and only the last was built.

1. **Merge a cached core and a scanned edge at the gateway.** Then no group can be finished where it lies, and the edge's sketches travel whole.
2. **Keep the edge's rows at the gateway.** That costs each gateway [more than the queries do](crowds.md#one-reading-of-the-clock), below some hundreds of them a second.
3. **Treat the edge as a delta.** The cached partial has a window aligned to a few seconds. A worker answers for the rows just outside it as it does for new batches, against a copy of its memo.
   All who wait share one call, so the calls are about as many as an aligned window's.

We had guessed that a thin edge was now cheap to scan. It is not in a log: a scan decodes whole tiles, and the first build (`f009fb6`) spent 27 ms more than an aligned query on two seconds of rows. So a worker keeps
that [margin](../crates/query/src/worker/margin.rs) decoded, and the difference fell to about 6 ms. That build also sent 2.6 KB a query for stats, half of it users that were new to the worker's exact set
but changed nothing in the gateway's sketch. The worker now keeps that sketch too.

## Deltas of sketches

A delta now leaves out [whatever the receiver's set or sketch has](../crates/summary/src/distinct/sketch.rs), and its quantiles are thinned against all the rows so far. Both need a memo, which open groups did without.
A memo costs a second scan and may not fit, so the gateway asks for one at a partition's 8th fold, and again at each power of two. A test holds a quantile and a distinct count to under half a byte a new row, where another workload's took 6.
A group that gets only a row or two in each batch still sends those values for its quantiles.

## Rounds that start from the last

Percentiles try their last brackets first, and top-k asks for its last candidates and its scores in one round. Each run still proves its own result. A seed that misses, or that moves more than a run without one did, is dropped.
A sliding window inherits the seed of the last window.

## One partial for many constants

We first deleted `widening` outright (`9b83991`). Then 200 hosts were 200 partials, each of which scanned every new batch, and a test's crowd took 222 B a query against its budget of 149. The rule that replaced it groups by the
column once the cached constants are half its values. It does not measure, so where every batch touches every value it may move more bytes than the narrow partials would, for fewer scans.

## What is missed

- **The crate grew**, by about 1,250 lines. The four mechanisms were 680 lines; the planner, the profile of `EXPLAIN ANALYZE`, extensions, seeds and smaller deltas are more.
- **One user of a million** is still a scan of the window, as it was. The gateway can prune nothing there.
- **A top ten over a sliding window** has a seed, but scans its window again at each reading of the clock.
- **Scattered Q7** moves what it did. Q3 was later [halved](sketches.md#distinct-counts).
- **`rows_covered`** comes from a [histogram of times](../crates/ledger/src/rules/histogram.rs) that is kept only in memory. After a restart, the rows from before the ledger's last checkpoint are again taken to be spread evenly.
