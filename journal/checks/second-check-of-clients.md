# A second independent check of clients

A check of `80438098` on running processes, beside `02dc40cf` and PostgreSQL: drivers, SQL writers beside DDL, `load`, Kafka, tokens, the shell and the console.

## What broke

Each case broke twice, and holds with `CONTROL=1`. Only the first holds on `02dc40cf`.

| bug | kind |
| --- | --- |
| users/upsert-rounds-a-repeated-double | regression, a wrong stored value |
| users/insert-gives-a-parameter-two-types | hole in a fix, a wrong stored value |
| users/described-number-makes-a-mean-a-double | wrong answer, also under `PREPARE` |
| users/date-of-a-parameter-drops-its-offset | wrong answer |
| connectors/load-takes-its-decimal-mark-from-a-half-line | wrong stored values |
| connectors/kafka-reads-a-decimals-bytes-as-text | a wrong stored value |
| clients/console-repeats-an-insert-for-its-chart | rows count three times |
| clients/commit-hangs-beside-a-new-type | a wait until the timeout |
| clients/view-in-another-schema-fails-a-commit | a needless 40001 |
| connectors/overtaken-load-calls-its-file-changed | a false refusal |

The first four were also shown with node-postgres or asyncpg, against both servers.

## Runs

- **Connectors on a secure cluster.** Four Kafka consumers, two loads of a growing file and four shells ran beside DDL, for 45 s without faults and for 240 s with 26 kills, stops, pauses and cuts. Each of 25,656 records and 48,896 lines counted once, and no confirmed `UPDATE` was lost or doubled. No consumer stopped.
- **Writers beside migrations.** Transfers over four tables ran beside nine kinds of migration, for 60 s without faults and for 240 s with 30. All 3,530 confirmed writes and 2,212 totals were right. One write got XX000, as noted below. Four denser runs lost nothing, and a fifth ended with an `IndexError` in psycopg's pipeline.
- **Commits beside DDL.** 378 ordered pairs held. Races of commits and reads with new types and swapped column names showed only the hang. None of 750 keyed appends with dead letters was overwritten by a rival's SQL. Two statements once passed a timeout of three seconds on a busy machine.
- **Random transactions.** 484 scripts with some 20,000 statements, savepoints and DDL were compared with PostgreSQL. 91 ended early at the needless 40001. In one, `ON CONFLICT DO NOTHING` passed over a row for which PostgreSQL raises a `CHECK`'s error.
- **Comparisons with PostgreSQL.** These showed only the bugs above, refusals, differences of precision or of a default's zone, and the leads below: 2,880 JDBC writes in four modes, 1,033 descriptions of parameters, some 50 prepared statements under a later zone, some 75 expressions in writes and declarations, `COPY`'s spellings, the order of serial numbers, and 27 queries over more than 16 MiB of a transaction's own rows.
- **`load`.** Of 952 random files, 286 were refused whole. The others loaded exactly, also when they grew through three random cuts.
- **Kafka.** Some 50 Avro values showed only the decimal's bug. All four compressions were read.
- **Rights.** Some 50 statements under limited tokens leaked nothing. `--max-bytes-moved` held on a scattered table. Two earlier tries refused nothing, probably since their rows lay at the gateway.
- **Second rounds.** The connectors held for another 220 s with 28 faults, and the writers for 150 s with 20. The hang's case held three times with an `UPDATE` for its `DELETE`.
- **The shell at a terminal.** A pasted script stopped at its refused `BEGIN`, and Ctrl-C called a write's outcome unknown.

## Failed runs

Three scripts failed by their own faults, and were mended: one used `TABLE t`, one sent two statements in JDBC's forced binary mode, and one could not load postgres.js, which was then left out. The hang's first case had a key, and held. Its second broke under its control too, since the gateway still lagged.

## Leads

- A write beside a migration once got XX000, "Assertion failed: DFSchema::datatype_is_logically_equal". It may share the hang's cause.
- psycopg's `IndexError` did not repeat in 7,243 failing pipelines. It may mean one result too many in a pipeline.
- With `--ignore-extra-fields`, a running consumer saves NULL for a column once that is renamed. The documents allow it, but the values are gone.
- An untyped `$1 BETWEEN day AND ts` and `'m' || $1 … WHERE k = $1` differ from PostgreSQL.
- `load --zone` overrides the `Z` of `2026-1-5 Z`.
- `$1::numeric[]` is refused, so `unnest` takes no list of decimals in that way.
- In a second round of 1,761 random files, three that grew ended in a refusal, with no wrong row. The two that were read had been refused while their first row was only a delimiter. That seems to leave a claim, so later loads say "another load has begun". There is no case yet.
- Not tried: Kafka with TLS, SASL, ACLs or several brokers, and the console on a secure cluster.
