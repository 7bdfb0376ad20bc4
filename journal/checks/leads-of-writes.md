# The leads about writes, transactions and tokens

Each was tried on running processes, unless its row says otherwise.

## Security

| lead | tried | outcome |
| --- | --- | --- |
| An expired token is taken after a restart, and a good one refused | All nodes restarted, with one clock slow and one fast | [mended](../bugs/known/restart-takes-an-expired-token.md) |
| A command passes a revocation under a leader that is elected again | 12 writers at a leader that was paused for the revocation, 10 times; it led again in 4 | did not repeat |
| An error after a revocation hides a commit with `RETURNING` | 48 sessions under 4 revocations: 38 got 28P01 and 10 got 08007, and no row was unconfirmed | did not repeat |
| `max_time_ms` does not limit a `COPY` | 3 s under a limit of 0.5 | [mended](../bugs/safety/copy-outlasts-its-tokens-time.md) |
| `max_bytes_moved` | Three queries on six nodes got a 413; an `INSERT` of 100,000 rows passed | as documented: it limits queries |
| A schema's owner changes the retention of a view over another's table | As described | [mended](../bugs/safety/owner-prolongs-anothers-history.md) |
| Its view bars the admin's `DROP COLUMN` | `CASCADE` passes, and a view that divides by zero bars no insert | as documented |
| A renamed view enters a token's reach | Plain, materialized and lasting views, and two renames in one transaction | did not repeat |
| A kept plan refuses a schema's owner | Three inserts in one transaction | did not repeat |
| Process ids are shared between gateways, or wrap | Only in a unit test, since it takes about 2^31 statements | mended: a session's id has its gateway in it, and skips living ones |

## Rows

| lead | tried | outcome |
| --- | --- | --- |
| An `UPDATE` reads a rival's table that is earlier on the path | 15 s of that race | [mended](../bugs/commits/update-reads-a-table-that-hides-its-own.md) |
| A proposed row skips its `CHECK` | `DO UPDATE` and `DO NOTHING` | [mended](../bugs/writes/proposed-row-skips-its-check.md) |
| `statement_timestamp()` in a default and in `CREATE TABLE AS` | Also by `COPY`, `DEFAULT` and an added column | [mended](../bugs/commits/default-has-the-transactions-time.md) |
| A binary `COPY` takes an integer for a `REAL` | 20,000,000 | [mended](../bugs/clients/binary-copy-takes-an-integer-for-a-real.md) |
| A check from before `finalize` bars no retraction | An upgrade from 02dc40cf | [mended](../bugs/keys/earlier-check-bars-no-retraction.md) |
| A retraction after a restore keeps updated rows; one after a `DELETE` is refused | Two restores | [mended](../retracting-updated-batches.md) |
| `VALUES ($1::timestamptz, $1::date)` stores another day | As described | [mended](../bugs/users/insert-gives-a-parameter-two-types.md) |
| `CREATE TABLE AS` keeps the digits of `USING`, and of `+p` | A later row of 1.2345 | `USING` is mended, and `+p` is [open](../bugs/users/signed-column-keeps-its-digits.md) |
| A cursor goes on after a cancelled `FETCH` | Three delays; each later `FETCH` got 22023 | did not repeat |
| `DROP MATERIALIZED VIEW IF EXISTS … PURGE` does nothing while its table is dropped | As described | clearly refused |
| Large updates beside erasures, and 72000 for 40001 | 43 updates of 200,000 rows beside a deletion every 0.3 s, without faults | did not repeat |

## Refusals and limits

| lead | tried | outcome |
| --- | --- | --- |
| A `DELETE` fails at a `NOT VALID` check | As described | [mended](../bugs/commits/delete-checks-the-rows-that-stay.md) |
| Such a check fails an added default | As described | clearly refused, and sql.md now says so |
| `READ ONLY` outlasts its savepoint | As described | [mended](../bugs/commits/read-only-outlasts-its-savepoint.md) |
| `DISCARD ALL` is taken after a write in the same request | The write commits | repeats, and is left since it loses nothing |
| `ONLY`, `WITH NO DATA`, `INCLUDING ALL`, a join or `DEFAULT VALUES` in `MERGE` | Each | missing features, which are refused |
| `INSERT … SELECT 1, 2 ON CONFLICT` is a syntax error | With and without quotes | did not repeat |
| A serial column takes no new type | As described | as documented |
| A `USING` that names its table fails | As described | did not repeat |
| `CREATE TABLE AS` refuses a constant of 23 digits | 22003 | clearly refused: a plain `NUMERIC` has 22 |
| Outside UTC, a materialized view over another with a date is refused | 0A000; it passes in UTC | clearly refused |
| An updated neighbour of a future row is named in `clocks_ahead` | As described | repeats; the name now ends with the true producer, which is listed too |
| Inserts into a `SERIAL` table time out | 150 sessions | [mended](../bugs/overload/serial-inserts-starve.md) |
| Waiters for a lock bar queries about the system | 300 waiters | [mended](../bugs/overload/lock-waiters-bar-system-queries.md) |
| A paused reader is cut off early | 150 s | [mended](../bugs/overload/paused-reader-is-cut-off-early.md) |
| Keys of 2 KB pass the limit of a list | 117 MiB of upserts in one transaction | did not repeat |
| Cursors take all of a worker's | 255 at three gateways, when the sessions' memory ran out; another stream passed | did not repeat |
| A hang-up is not noticed behind 64 KiB of messages | 100 KB behind a wait for a lock | repeats: the statement runs to its end or timeout |
| A costly `CHECK` holds up other saves | Three batches of 5 MB took 14 s, and others at most 0.06 s | only speed |

## Faults and drivers

Transfers moved amounts between a keyed table and one without a key, and logged each, beside a new type every two seconds. Each run took 100 s.

| lead | tried | outcome |
| --- | --- | --- |
| XX000, `datatype_is_logically_equal`, beside a migration | 991 confirmed writes beside 314 new types, fills and swapped names, half with `IN` lists | did not repeat. The assertion is that of an `IN` list whose column has another type, which fits [the mended hang](../bugs/clients/commit-hangs-beside-a-new-type.md) |
| One result too many in psycopg's pipeline | Two of those five writers used pipelines, and 482 statements or transactions failed in all | did not repeat |
| `ON CONFLICT DO NOTHING` passes over a `CHECK` | A key that was committed, in the same statement, and in the same transaction | already mended |
| An untyped `$1 BETWEEN day AND ts` | Beside PostgreSQL | it is described and read as a time, which PostgreSQL cuts to a date; left |
| `'m' \|\| $1 … WHERE k = $1` | The same | answered rightly, where PostgreSQL refuses it |
| `$1::numeric[]` | In `unnest` | clearly refused |
| Transactions under power losses and full disks | 832 confirmed transfers, 6 power losses and 5 full disks, of up to all three nodes | each counted once |
| A cluster of both releases | 935, with 14 kills and a node that changed its binary | each counted once |
| Overload with TLS and cuts | 1,142 from 120 sessions, with 9 cuts | each counted once |
| A client vanishes without a reset | Its packets dropped while it held a lock and a row | rolled back after 744 s, or 940 s with bytes unacknowledged. Keepalive probes now come every 6 s, and the first took 116 s |
| A Kafka append with one late row | intake/kafka-drops-fresh-rows-with-a-late-one | holds |
| Kafka's ACLs; a schema registry over TLS | No right to read; a certificate of another authority | the consumer waits, makes no dead letter, and saves the record once that is put right |
| JDBC | The tests of real drivers | they pass |
| The console and the metrics on a secure cluster | Their paths with no token and a false one, but no browser | as documented: the page and the metrics are open, and `/v1` is a 401 |
| An oversized replay | 40 MB at a node that takes 16; 18 MB of NDJSON for 4 MB of CSV; a replay after added columns | a 409 that says why, and a duplicate under a higher `max_batch_bytes`; the last is a duplicate |
| An oversized restore | Batches of 40 and 220 MB into a node of 256 MiB | the second is refused until `max_batch_bytes` is raised, which its message now says |
