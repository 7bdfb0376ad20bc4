# A third independent check of clients

A check of `9384d51c` on running processes, beside `02dc40cf` and PostgreSQL: drivers, `load`, Kafka on three brokers, tokens and the console.

## What broke

Each case broke twice, and holds with `CONTROL=1`.

| bug | kind | on `02dc40cf` |
| --- | --- | --- |
| clients/asked-zone-is-ignored | wrong answer | broken too |
| connectors/kafka-drops-a-nested-field | a lost value | broken too |
| connectors/load-drops-a-folders-zero | hole in a fix, a wrong stored value | broken too |
| users/repeated-double-computes-as-a-decimal | other ties and digits than PostgreSQL's | refuses the `UPDATE` |
| connectors/load-goes-past-a-views-refusal | a mended file is refused | takes the row |
| connectors/kafka-takes-a-rebuilt-replica-for-a-loss | regression, the consumer stops | holds |

## Runs

- **Three brokers with TLS, SCRAM and ACLs.** Three consumers fed a secure cluster from 12 partitions with aborted transactions, through 12 faults: stopped, killed and paused brokers, all brokers killed, elections and a killed node. Each of 57,567 rows and 593 dead letters counted once, each key had its last record, and no consumer stopped.
- **Other faults of Kafka.** An unclean election stopped a running, a paused and a restarted consumer. `--stop-at-end` waited for a partition without a leader. A consumer outlasted the removal of its ACL, and a rebuilt replica of a topic whose records had been deleted.
- **Large topics.** 600 partitions, 100 partitions into a keyed table, 150,000 dead letters, 600 MB of compressed records and a key of 500 kB gave the right counts.
- **A secure cluster under load.** Five nodes served two loads of growing files, six writers and a rebuild of a table, all under limited tokens, for 180 s with 21 kills, stops, pauses, cuts and emptied disks. All 2,654 confirmed transactions counted once, and none of 738 refused ones. All 417 rebuilds and 239 loads were right.
- **Rights.** Some 50 statements under limited tokens leaked no row. A revoked session lost its lock, its cursor and its transaction.
- **The console on a secure cluster.** It asked for a new token after each revocation, and no write counted twice.
- **Comparisons with PostgreSQL.** 460 statements with untyped parameters, 122 of rounded texts and prepared times, 200 of Django, 44 of GORM and pgx, and some 40 of asyncpg showed only the bugs above, refusals and the width of `REAL`.
- **`load` and the shell.** 26 spellings of times under `--zone`, half lines that were too old, and 23 writes under `as_of` held.

## Failed runs

Three scripts failed by their own faults, and were mended: a bracket, a date with a `Z`, and a request to a former Kafka leader. postgres.js did not load, and was left out. The rebuilt replica's first case emptied a whole broker, and twice failed in its own setup. `load` stopped in time at a view's refusal in three of the first four tries, so that case ends its file with a small batch.

## Leads

- Without `--columns`, a CSV consumer stops after a migration that moves a column to the end. Started again with the same flags, it saved `kwh` as `volts`. The documents allow it, but a supervisor would do so unasked.
- A new token with a revoked one's name sees that one's sessions and logged statements. [Mended](../bugs/safety/token-sees-its-namesakes-statements.md).
- A revoked token's idle sessions stay in `system.sessions`, and one still had its temporary table after 15 s. [Mended](../bugs/safety/revoked-session-keeps-its-tables.md).
- A token that may only write can move the offset `serial~0` to its end, after which an `INSERT` that needs a number fails. [Mended](../bugs/safety/writer-uses-up-a-serial.md).
- Under `--field kwh=r.kwh`, `{"r": null}` in JSON gives the column's default, and not NULL.
- `load` reads the range `2026-01-05 10:00-10:15` as a time with an offset.
- Django's `bulk_create` and `iterator` are refused, and so is `set_config`.
- Not tried: a schema registry over TLS, brokers that change their addresses, connectors during an upgrade, a connection pooler, more races of writers with DDL, and the fixes `f28df288` and `38074728`, which were only read.
