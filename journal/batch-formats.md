# What each format of a batch costs

**The problem.** Only Arrow with the table's own types had been timed through HTTP. `tests/promises/benchmarks/batch-formats.py` sends the same readings to one node in each format,
also with the types that pandas gives them: doubles for decimals and for integers with gaps, long strings, and nanoseconds.

These are nanoseconds of the node's CPU for a row, without flushes: the best of three tries in one run of each build, on a machine with five times more work than cores.
The later build codes rows more cheaply too, so compare within a line.

| rows | build | CSV | NDJSON | Arrow | of a data frame | Parquet | of a data frame |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 200,000 | before | 518 | 1,125 | 291 | **747** | 353 | **693** |
| | after | 419 | 870 | 200 | 214 | 225 | 246 |
| 2,000 | before | 1,695 | 2,445 | 1,762 | 1,923 | 1,565 | 2,000 |
| | after | 1,850 | 2,520 | 1,667 | 1,523 | 1,530 | 1,517 |
| 50 | after | 42,000 | 40,000 | 43,000 | 41,000 | 48,000 | 47,000 |

**A data frame was slower in Arrow than in CSV.** Each double was spelled out and parsed, so that all formats would round alike. [Arithmetic](../crates/ingest/src/check/numbers.rs) now gives the
same decimal wherever the double is not next to a tie, and only those few are spelled. A test compares the two ways on 80,000 floats, many of them on or beside a tie.

For small batches the format does not matter: the request, its sync and its entry in the ledger take about 2 ms.

**NDJSON still takes 4.4 times the CPU of Arrow** in large batches, so the benchmark misses its mark of three. Its rows are the longest, and each repeats the names of its columns. It was not profiled or changed.

## Through PostgreSQL's protocol

One run of `7237ef64` on three nodes, with six columns, on a machine with four times more work than cores.

| | seconds | the nodes' CPU |
| --- | --- | --- |
| pandas' `to_sql`, 10,000 rows, with psycopg; with psycopg2 | 1.8; 0.56 | 1.6; 0.23 |
| `executemany` of as many in a transaction | 1.2 | 1.0 |
| 2,000 prepared `INSERT`s in a transaction | 0.45 | 0.32 |
| 200 that each commit | 2.6 | 2.2 |
| `COPY` of 10,000 rows; of a million | 0.02; 1.1 | 0.03; 1.2 |
