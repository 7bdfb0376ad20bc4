# The PostgreSQL wire

Analysts have psql, pandas, JDBC and Grafana already. The protocol is the easy part. The hard part is that each of these finds tables
by querying PostgreSQL's catalog, in SQL that only PostgreSQL runs.

## Libraries

| | used | why |
| --- | --- | --- |
| `pgwire`'s messages | yes | It reads and writes every one. |
| `pgwire`'s server loop | no | It buffers a message of up to 1 GiB, sets no time on one after login, and does not watch the socket while a query runs. Its decoders panic on a count that overruns the message, so we cut frames first and catch that. |
| `arrow-pg` | no | It passes decimals through a type of 28 digits, and our sums have 38. The text forms were in `sql` already. |
| `datafusion-pg-catalog` | no | It has no materialized views and no decimal's digits, numbers tables in the order that it meets them, and replaces the queries that it cannot run by matching their text. It needs a second, unrestricted DataFusion session, and turns on DataFusion's Parquet and compression features. |

These three were judged from their source, and not run.

## The catalog

It is a file of views and one-line functions (`sql/src/system/catalog.sql`) over three small tables, planned by our own planner. So it
has that planner's limits, and there is no function in it that could read a file.

What made this small is one rule. Nearly all the exotic SQL reads lists of things that do not exist here: indexes, defaults, policies. A
`SELECT` from no rows gives none, so it is replaced by its column names before anything in it has to be understood. With that rule
`\d table` and JDBC's `getColumns`, `getPrimaryKeys` and `getIndexInfo` worked at the first try. Only one idiom is matched by its text:
the way that Grafana takes `search_path` apart.

## Parameters

A value is put into the text as a quoted constant, by the tokenizer's positions, and the statement is planned anew. Placeholders in
a kept plan would save that planning. But constants are what select a rollup, prune partitions, and give a quantile or a `LIMIT`, so a plan
without them is not the plan that should run. The price: to describe a statement before it has values, we plan it with examples.

## Facts for tools that hide notices

Functions about "the last answer" are useless behind a pool, where the next statement may go to another connection. So in a query of a
table they describe the answer that they stand in, and are filled in after it is made.

## What went wrong

- The first test of cancelling hung for five minutes. A join of two series that matches almost nothing compares billions of pairs without
  pausing, so it could be neither cancelled nor timed out, and it held one of the node's few threads for sockets. We had assumed that
  DataFusion's cooperative scheduling covered this; it pauses only at a plan's leaves. A join of two large aggregates could do the
  same before there was a series. `sql/src/pace.rs` now has every join pause as it gives rows, and feeds one that filters 32 rows at a time.
- After that, a client that hung up on such a query went unnoticed: the join used up the task's turn each time, so tokio never read the socket.
  The test had passed by hanging up during planning, and failed only on a loaded machine. It now waits for rows first.
- A cancel was at first a wake-up for whoever was waiting, and could be lost between two steps of one request. It is now a flag.
- An Arrow reader takes the end of its input for the end of the stream, and so does any reader of CSV. Only HTTP/1.1's last chunk can say
  that an answer is whole, so a large one is refused over HTTP/1.0.

Grafana itself has not been run: its look-ups and macros were taken from its source and are sent by psql.

## More clients

ADBC, connectorx, Polars and Ibis run in CI. Superset 6.1 was driven once through its API, from adding the database to a time-series chart's data, and CI keeps the statement that it sent.

A cursor is not a portal here, though it is in PostgreSQL. A portal's formats are fixed by its first row, and each `FETCH` may name others. So a cursor keeps the query's Arrow batches, and a `FETCH` is an ordinary result that takes some of them.

`SET TIME ZONE` to a zone other than UTC is still refused. A column is an instant, so the zone would have to reach every conversion between instants, dates, wall-clock times and text:
in typing, series, window frames, `INSERT`, `COPY`, parameters, the output, and the keys of two caches, but not the definitions of views. Any place that was missed would silently give another day's sum.
