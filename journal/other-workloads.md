# Workloads that are not ours

**The problem.** Every shortcut had been measured on one benchmark: one decimal measure, whole hours, and dashboards that a single standing question serves.
So three other workloads were written, as clients that send Arrow batches and recompute a sample of the answers in DuckDB. None of those was wrong, before or after.
That driver was not kept. [`scripts/clickhouse`](peers.md) runs the web and fleet workloads today, with some of these questions.

| | rows | producers | table |
| --- | --- | --- | --- |
| web | requests: service, host, endpoint, status, one of a million users, a double of two digits, a size; each with its own millisecond | 200, each 200 rows in 2 s | by service, with a rollup by minute |
| fleet | 50,000 devices with text ids, in a new order each time: two doubles (one with NULLs) and an integer; one time a batch | 100, each 490 rows in 2.5 s | by site, with a rollup by hour |
| sales | store, product, customer, quantity, and price × quantity as a double; whole seconds | 8, each 2,500 rows a second | no `cluster_by`, no rollup |

Each has 24 nodes and 20,000 rows a second, and 0.6 to 1.4M rows of history. A kind of question was asked alone, 100 times a second, and measured for 8 s after 4 s.
These are single runs, with data in memory, on a machine whose load was 20 to 100 from other work: trust the bytes more than the times. "Before" is `1a466d9`, which also applied filters in an older way.

| | KB/s, with headers | cores | p99, ms | failed, of 1,200 |
| --- | --- | --- | --- | --- |
| web: the ten users with the largest sum | 3,935 → **730** | 21.6 → 6.7 | 18,466 → 220 | 634 → 0 |
| sales: the ten products with the largest sum | 1,006 → **545** | 6.2 → 1.5 | 72 → 51 | |
| web: an exact percentile by service | 1,019 → 1,015 | 15.6 → **2.5** | 9,413 → 446 | |
| fleet: an exact median by site | 738 → 805 | 10.7 → **2.0** | 18,763 → 313 | 723 → 0 |
| fleet: stats by site and hour, since five hours ago to the microsecond | 1,060 → **274** | 4.6 → 1.0 | 1,018 → 143 | |
| fleet: stats by site, since an hour ago | 1,563 → **343** | 9.0 → 1.0 | 1,177 → 3,572, during a build; 48 in a second run, at a load of 6 | |
| sales: stats by category, since an hour ago | 42,702 → **2,395** | 22.6 → 1.9 | 3,524 → 78 | |
| sales: no questions | 792 → **477** | | | |
| web and fleet: no questions | 605 and 255, unchanged | | | |

## What was mended

**Rounds did not bear a crowd.** Each asking of a top ten or an exact percentile ran rounds of its own. A worker has one memo for them, so a second asking at the same
time scanned everything, and took longer, so that more came at the same time. Now askers take turns, and one asking serves all who waited.
The result is kept until the ledger shows a batch that could change it. The edges of a window, which were scanned at every asking, are kept in the same way.

**A window that slides was a new question every time.** Its start is now moved over the gap to the next second that has a row, which changes no answer.
That makes one first asking a second for each gateway where times are whole seconds, and one a minute where rows are sparse. Two other ways were not built. To round `now()` would
help with any data, but changes answers, and does nothing for literal times. To add `min(ts)` to the question itself needs no probe, but then no rollup fits it.

**One odd double cost a column its digits.** A price times a quantity is often a bit off its decimal, and rounding −0.04 gives −0. Either made the whole column go as bit patterns.
Now it goes as decimals and [corrections](../crates/codec/src/floats.rs): a copy of a sale takes 7.6 B instead of 12.9, where its columns, each alone, hold about 7.
Nodes therefore speak a new version to each other. Older data opens as it is, but an older release cannot read such a column.

The benchmark at the small scale is as it was: 0.222 MB/s in one run, which counts.

## The cliffs that are left

What became of these is in [a later entry](planner.md). The likeliest and steepest come first. These runs had 30 or 150 questions a second.

1. **A start that each client works out for itself, over times finer than a second**, has no gaps and [no clock to share](crowds.md). Stats by service since 15 minutes ago take 13 to 47 KB each, and 100 a second take 8 to 12 cores
   and miss the limit on latency. From a whole second they take 1.3 KB, and from a whole minute 0.2 to 0.6 KB. With minutes as groups, only the edge is paid for: 1 to 3 KB.
   With `now()` the load is bounded, but each tick still scans the whole window if no rollup fits.
2. **Few constants among very many, on a column that is not `cluster_by`**, are not [widened](crowds.md), nor are lists of them. One device of 50,000 takes only 260 B, but a scan: 4 cores at 30 a second.
3. **Sketches of groups that span partitions** cost each gateway nearly as much as the new rows: 3.7 B a row for a quantile by endpoint, and 6 B for a quantile and a distinct count by store.
4. **Rounds begin afresh after every batch**: 3.5 to 4.5 KB a question for exact percentiles, and over 5 cores for the top ten users.
5. **A question that will not wait** for a partition (`refuse`, `partial`) takes no turns and is neither moved over gaps nor widened, so it fares as under "before". So do rounds in a query's second fragment, or with an end to the window that new rows keep passing.

Copies are no cliff: 8.4 B a row for web and 3.3 for fleet, where we reckon their entropy at 6.6 and 2.7. PostgreSQL's wire, CSV and sessions were not measured here.
