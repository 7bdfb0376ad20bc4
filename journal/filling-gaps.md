# Gaps are filled by an ordinary query

**The problem.** To give each meter every quarter hour took a `LEFT JOIN` that was refused as too large, or a query with `lag` and `generate_series` that few would write.

`time_bucket_gapfill`, `locf` and `interpolate` are [written out](../crates/sql/src/syntax/gapfill.rs) in the syntax tree: the groups, a union with a filler for each key and bucket, `DISTINCT ON`, and windows.
So caches, bounds, partial answers and `verify` need to know nothing of them, and no outer filter can pass them. A join to the buckets was not taken, since NULL is a key too.

**That costs time at the gateway.** These are single runs of a debug build on a busy machine, without caches.

| filled rows | only the buckets | with `interpolate` | bytes moved |
| --- | --- | --- | --- |
| 19,200 | 0.1 s | 0.4 s | 2,838 |
| 1,920,000 | 9.9 s | no answer in 30 s | 334,920 |

The union is sorted once, and four times more to carry values. A step of its own over the sorted groups would need none of that, and is the way to fill a fleet.
