# Streamed rows, first rows and windows

Rows came only under a `LIMIT` that fitted in memory, and `DISTINCT ON` and window functions over a table were refused. Those are an export, the last reading of each meter, and gaps: among the first
things that an analyst asks. All three now rest on [one sort](../crates/query/src/sort/mod.rs) and one cursor.

## Going on after a replica dies

Rows that have reached the client cannot be taken back, so the next replica must know exactly which they were. But replicas flush and compact at their own times, and scan in different orders.

| option | why not |
| --- | --- |
| Break the stream off. | A long export would fail with any restart, and a fault may cost only time. |
| Ask for a few batches at a time, each reply whole. | A tile holds one producer's batches for hours, so each request would decode far more than it sends. One snapshot may also hold more than memory. It gives no order. |
| Spool each partition at the gateway before the first row. | The first row waits for the last, and one disk takes every row. |
| **Sort by every column, and count.** | Chosen. Any replica gives the same sequence, so a row count is the whole position. `ORDER BY`, first rows and windows need the sort anyway. |

The price is that rows in no order are sorted too. That is done a range of snapshots at a time, cut by the ledger's row counts and then by what the last range gave, so it does not spill and the first rows
come in 0.2 s. Sorted rows also compress well: 1.7 bytes a row for five columns. These options were weighed on paper, and only the last was built.

The same total order breaks ties in a window. `row_number()` over equal times is thus the same on every replica, as it must be if two of them are to serve one answer.

## First rows

A heap for each key was the obvious way, but it needs its own spilling, and ties under `rank()` make it unbounded. Instead a [filter](../crates/query/src/sort/cutoffs.rs) in front of the sort keeps a few
16-byte prefixes for each key. It may forget them at any time, so memory needs no further thought, and the exact cut is made on sorted rows. The gateway numbers the rows as it merges, so no window operator runs at all.

## Windows

The functions are DataFusion's, in a sandbox, as they are over aggregated results: there is one meaning of each, and a running median can be killed. Its operators did not do as they are. One keeps *all* its
input if any frame reaches to the end of a partition, and the other goes row by row. So [partitions are evaluated whole](../crates/sql/src/stream/evaluate.rs), a batch of them at a time, and only a huge one goes row by row.

Three things were measured, by the script below, and then changed:

| | before | after |
| --- | --- | --- |
| An aggregate by district over the results of `lag`: rows to the gateway (0e4fc86), then states | 14.5 s of CPU, 500 KB | 7.0 s, 192 KB |
| A running sum: an accumulator for each row (0e4fc86), then [all frames finished together](../crates/sql/src/stream/frames.rs) | 12.0 s of CPU | 5.3 s |
| Telling strays from private keys: a lookup for each row, then for each run of a key | 16% of the CPU of finding gaps | one lookup a run |

## Numbers

`crates/workload/scripts/streams`, and the same with `--placement scattered`: 10 million readings of 50,000 meters, of which 1% roam, on 12 nodes. Each answer is compared with DuckDB's.
The machine was overloaded ten times over, so CPU is an upper bound and elapsed times are left out. Memory is the most that any node had with its sandboxes.

| query | rows | CPU, s | KB moved | scattered: CPU, s | KB moved | memory, MB |
| --- | --- | --- | --- | --- | --- | --- |
| all rows | 9,989,863 | 11.1 | 17,426 | 11.2 | 16,244 | 349 |
| in order | 9,989,863 | 9.9 | 17,025 | 9.8 | 15,410 | 193 |
| last readings | 50,000 | 0.56 | 105 | 0.85 | 373 | 159 |
| three peaks | 150,000 | 0.55 | 95 | 0.91 | 492 | 184 |
| gaps | 10,029 | 3.1 | 49 | 5.5 | 1,397 | 240 |
| steps by district | 40 | 7.0 | 192 | 9.5 | 10,516 | 226 |
| running sums | 50,000 | 5.3 | 266 | 8.5 | 11,124 | 280 |
| above own mean | 1 | 4.2 | 88 | 5.6 | 2,678 | 225 |

The script then kills a worker in the middle of the export in order. All rows came, once each and in order, under both placements.

## Left

- A partition is sorted, and its windows are run, on one core.
- Strays meet at the gateway, so on a scattered table one core does all the windows. Ranges of keys could go to mergers, as a shuffle's do.
- A partition with strays is scanned twice, once for each share.
- The last readings are found by reading all. Tiles could be read from the newest back, and stopped early.
- A rank that shares its `SELECT` with another window function is run as a window.
