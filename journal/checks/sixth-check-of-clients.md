# An independent check of the clients and connectors

It ran a release build of `527362fc` for about half an hour, on three cores, beside Apache Kafka 4.1.2 and PostgreSQL. It found two bugs.

## Finds

| case | class | in release 0.6 |
| --- | --- | --- |
| `kafka-marks-a-restored-table-up-to-date` | Wrong answer. A consumer that outlives its cluster tells the restored table that it was up to date, so a purged deletion is missed in silence. | It has no check for purged deletions at all. |
| `load-is-stuck-after-a-truncation-and-a-give-up` | Broken promise. After both, a file's new rows are never loaded, and the message names no way out. | Yes. |

## Two changes of tests

**`feeds/load-stuck-after-a-settled-hour`: the original was wrong, and the new case is accepted.**

- The original's file has the same meters and times, in the same order, as that of `lone-row-of-two-series-gets-the-later-hour`, and its lone row means the other hour. To load both, one must be saved an hour off. The original checked only the count, so it passed such a guess.
- The new case is looser in one place: line 6 of the hourly log may be refused, and only with the advice to write its offset. It is stricter elsewhere, since it checks the exit code, the count and every instant after every load.
- It still catches the first bug. Release 0.6 fails it, and with the check of instants taken out still fails with the refusal as changed. Only the hourly log does that; the half-hourly one holds on 0.6.

**Commit `1a235828`: accepted.**

- `a200 b200 c200 a200 c200` and `a200 b200 a200 b200 c200` have one local time each, so they fit a sort by local time with ties in any order. The lone row may then be in either hour, and a refusal is right. So is the new row's. Three other rows still demand a placement.
- `totals.rs` is again exactly as before `bcbcc175`. The cost is a step back: `short-file-is-taken-for-a-total` and `id-is-still-taken-for-a-total` hold on 0.6 and fail now. Both are listed as open.
- About 5,000 random autumn nights were loaded, in six orders, forwards and backwards, with gaps, whole and growing. None lost a row or was refused as changed. 128 had a wrong hour. Each had a gap and `--repeated-hour`, and no series had a time twice when it was first loaded, which is the known issue.

## What held

| part | what ran |
| --- | --- |
| Kafka's TLS and SASL | 28 logins: client certificates in three forms, TLS 1.2, `PLAIN`, both SCRAMs with odd names and passwords, and wrong authorities, names and passwords. Six consumers then saved each record once through re-authentication every 4 s, idle connections, four restarts of the broker, a pause, and a right that was taken and given back. |
| `kafka` across restores and give-ups | 38 random histories with backups, restores, give-ups, removals, `UNDROP`, `ALTER TABLE` and dead letters. Four live consumers ran beside growth, retiring and killed gateways, and ten backups from that time were restored and filled in exactly. |
| `load` across them | 40 such histories, of which two showed the second find, and 27 with files of up to 700,000 rows, repeated keys, killed loads and killed nodes. |
| Expiry across a restore | Replays by `load`, `kafka` and HTTP doubled nothing in the history of a view, with a key or with either kind of expiry. |
| Barriers | About 1,700 answers of 16 views, over tables and over views that outlive their rows, beside expiry and erasure. Their conditions would have failed on another's row. Writes that read a barrier quoted no hidden value, and temporary tables, search paths, renames and `UNDROP` opened nothing. |
| Transactions during growth | About 7,200 in three runs of two minutes or so, while nodes were added and retired, and in two runs killed, and in one run meters changed their producers. No update was lost, no key doubled and no total was off. |
| SQL | About 270 statements against PostgreSQL, on stored wall-clock times, `REAL`, arrays as parameters, `COPY` and prepared statements, some also after a restore. No value differed. |

Three of the random histories ended unjudged, since the cluster stayed unhealthy after a give-up. In two, the script had not given up a view's lost states. The third was not looked into.

## Leads

- For a moment after a restore, a keyed table with a view that outlives its rows saved rows older than its retention, twice in 40 histories. Both backups were of a new table.
- If a table is restored or made again and its dead-letter table is kept, each bad record gets a second letter. No page says so.
- `kafka --stop-at-end` was still retrying after 6 s when the broker refused its certificate, or wanted TLS or SASL. A wrong password or authority ends it at once.
- An encrypted `--kafka-key` is refused with advice about a crate's feature.
- `CREATE TABLE t (LIKE other, PRIMARY KEY (…))` and `(a, b) < ANY (SELECT …)` are refused as syntax errors.

## Not reached

Several brokers under SASL, renewed certificates, a schema registry over TLS, Avro and Protobuf across a restore, `s3://`, JDBC and the other drivers but psycopg, barriers beside a give-up, and transactions across regions or an upgrade.
