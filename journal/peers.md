# Measuring beside ClickHouse

**The problem.** The documents compared Tallyfold with ClickHouse by figures from a script outside the repository, on other rows of the same distribution, and for bytes only.
Nobody could repeat them, and they could not say whether a query that no cache helps is cheap. Now [one script](../crates/workload/README.md#beside-clickhouse) runs both engines, and
[the results](past-runs.md#cpu-and-bytes-beside-clickhouse) are from it.

## What is fair

| choice | taken | why |
| --- | --- | --- |
| the rows | fetched from Tallyfold, batch by batch | Both hold the very same, so their exact values can be compared, and the run fails if they differ. |
| the shards | 8, one for each partition | The earlier figures had 24, one for each node. But our 24 nodes hold each row three times, and a query asks 8. More shards cost ClickHouse more, in CPU and in bytes. |
| its SQL | the best of several forms, for CPU and for bytes apart | From the rollup or from rows; sketches, exact sets or bitmaps; LZ4, or zstd at level 9. "By hand" also trusts that no meter is on two shards, and is wrong when one roams. |
| its types | the narrowest that hold the values | Tallyfold gets `BIGINT` and `TEXT`. |
| "caches off" | also a new text each time, and for a scan a window that starts some microseconds earlier | With `"cache": false` a sandbox still keeps a text's plan, and until [lately](many-groups.md#wrong-guesses-and-what-failed) a worker kept what it folded for rounds. |

Its sketches were chosen by earlier trials, which the script does not repeat: `uniqCombined(15)` and `quantilesDD(0.015)`, or `0.005` for Q5, were the smallest that kept our bounds on this data.
With a `quantilesDD` for each of 50,000 feeders, one asking of Q7 had not ended after 100 s, so Q7 uses exact quantiles. That takes it far less CPU, but more bytes: the earlier
figures, with 24 shards and zstd at level 19, had 9.1 MB as written and 0.76 MB by hand.

Those earlier figures still set some aims. In KB as written, by hand, and scattered: Q2 655, 48, 2,100; Q3 1,800, 272, 43,000; Q5 298, 52, 1,600; Q6 2,400, 50, 45,000; Q8 1,000, 31, 19,000.

## Where our CPU goes

These are from `perf`, on the queries that miss the mark by most.

- **Under ingest, rows in the log cost five times as much as rows in a segment, or more**: over 200 ns against about 40, for a count and a mean by endpoint. A busy shard is flushed only at 2,048 batches or 16 MiB,
  which is minutes of these workloads. The largest single cost, 12 to 16%, is that each text column of each batch makes a zstd context of its own. The rest is flat, and is paid for each batch.
- **Scattered Q3** is the coding of sketches of distinct counts (18%), and turning a key dictionary's numbers back into sets (9%).
- **Scattered Q5 and Q7** spend a tenth or more in compressing their partials with pco, and Q7 14% in copying memory and in page faults.

## What failed

- ClickHouse's asynchronous inserts do nothing in `clickhouse-local`. The client gathers half a second of rows instead.
- Under ingest, a query's bytes were first taken as the sockets' total less that of the rows alone. The copies vary by more than the queries move, and some figures came out negative.
  Ours are now the nodes' own count for queries. CPU is still such a difference, and two runs differed by up to a factor of two.
- One profile of the top ten users was 98% `memmove`, on a machine at a load of 400. A fresh cluster did not show it again, and its cause is not known.
