# An independent check of the clients and connectors

It ran a release build of `9e6d0f7a` for about 35 minutes, on three cores of a busy machine, beside PostgreSQL 15, Apache Kafka 4.1.2 and nginx 1.31. It found six bugs with four causes. No fault lost or doubled a confirmed write.

## Finds

Each case holds with `CONTROL=1`.

| case | class | what happens | in release 0.6 |
| --- | --- | --- | --- |
| `path-that-begins-with-pg-temp-makes-a-lasting-table` | lost data | With `pg_temp` first in `search_path`, a session's first new table is a lasting one. So emptying a scratch table empties its namesake in `public`. | yes |
| `probe-behind-a-body-ends-a-slow-load` | broken promise | In a slow tunnel with one queue, the probe waits behind the batch, and `load` gives up on every run. `kafka --stop-at-end` had not ended after 100 s. | no |
| `proxys-502-ends-kafka-and-load` | broken promise | A proxy's own 502 ends `kafka` and `load`, even with a second URL that works. | yes |
| `shell-calls-a-502-a-plain-error` | broken promise | After such a 502 the shell does not say that a write may have taken effect. | yes |
| `retried-write-waits-for-its-own-place` | broken promise | Under `--max-concurrent 1`, a write that loses a race on the PostgreSQL port is refused for its own first try. | yes |
| `on-commit-waits-for-its-own-place` | broken promise | So is a lone statement that needs `ON COMMIT DROP` or `DELETE ROWS`. | yes |

## What held

| part | what ran |
| --- | --- |
| Recorded writes under faults | Three runs of over two minutes, with transfers, staging tables, upserts, `MERGE` and `UPDATE`, beside kills, stops and pauses. In one the cluster grew from three nodes to seven, and one was retired. Each of 8,244 confirmed writes counted once, none of 421 refused ones counted, and the 30 in doubt were whole or absent. |
| Writes that read their own table | 14 forms, also through barriers and materialized views, by four rivals on both ports. No update was lost. |
| A gateway's silence | 16 sessions with temporary tables, cursors, locks and open writes met a pause of 50 s. Each went on rightly, or failed and changed nothing. A pause of 26 s ended no session, and a killed gateway's temporary view went after 32 s. |
| The protocol | About 14,000 random requests, simple and extended, against PostgreSQL, with savepoints and `ON COMMIT`. No row differed. Some tags did, a lone `Parse` looks up no name, and `IF NOT EXISTS … AS` does not look at its query. |
| SQL | 2,158 generated statements, and 20 large joins and groupings of windows in 256 MiB, agreed with PostgreSQL. Two more joins got a 413. About 200 statements on settings, cursors and DDL showed mostly refusals and listed differences. |
| Drivers | JDBC in 13 scenes and five modes against PostgreSQL; brief runs of asyncpg, psycopg, psycopg2, pandas, Polars with ADBC, and node-postgres. |
| Barriers | 420 statements over seven views, whose conditions would fail on another's row, before and after removals. Nothing hidden showed. |
| `load` and `kafka` across restores | 104 random histories with `ALTER TABLE`, removals and restores. Two ended early, at a row that was a sum by chance. One scene had a give-up under a live consumer. |
| Kafka with TLS and SASL | 50 histories into a secure cluster, with `PLAIN`, a new login every 3 s, tombstones, aborted transactions, new partitions and restores. All 200 comparisons were exact. |
| Redirects | `load` followed 301, 302, 307 and 308, also early ones, chains and prefixes. The shell, `verify` and `token` followed 307 and 308, and named the others. |
| Slow links | `load`, `kafka`, `verify` and the shell at 20 to 80 KB/s with a queue for each connection, and brokers at 5 Mbit/s. Some batches went straight to their homes. |
| Repeated hours in a pipe | About 600 random nights. None was saved wrongly where a series had a time twice. The 48 wrong ones had no such series, as in the known issue. |

## Leads

- nginx's default limit of 1 MB stops `load` and `restore` with "a malformed reply". http.md names only `proxy_http_version`.
- pg8000 got 40001 for 6 of 25 lone writes with `RETURNING` beside rivals. The likely cause is its `Flush` before `Sync`.
- A cursor that has given its last row keeps its token's place until it is closed.
- The first statement of a session that was ended for its gateway's silence may get 58000, which means "try again". The next gets 57P01.
- `load` seems to seek totals in columns that the file lacks. It refused a row when a default had changed from 1 to 5 after five rows.
- A pipe without gaps whose first step is the turn of the clock is refused, with advice to give the `--repeated-hour` that it was given.
- With `pg_catalog` first in `search_path`, a new table goes to the next schema. PostgreSQL refuses it.
- A subquery in `INSERT … VALUES` or in `LIMIT`, and `DECLARE` in a message of several statements without `BEGIN`, are refused.

## Not reached

SCRAM, client certificates and several brokers, a schema registry, `s3://`, `kafka` behind a redirect, barriers while rows expire or after a give-up, dbt, Ibis, Alembic, postgres_fdw, Grafana and the console.
