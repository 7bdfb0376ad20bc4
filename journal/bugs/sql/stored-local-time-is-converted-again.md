# sql/stored-local-time-is-converted-again

**Found by** an independent check. Its lines of code are those of release 0.6.

wrong answer · plain use · P21, D56

**Showed.** In a session in UTC, `CREATE TABLE model AS SELECT ts AT TIME ZONE 'Europe/Zurich' AS local_time` stores 12:00 of Zurich as the instant 12:00 UTC. `local_time AT TIME ZONE 'Europe/Zurich'` is then 14:00, where PostgreSQL and a view of the same query give 10:00. A session in Zurich reads its hour as 14 (2 of 2 runs). So a dbt model changes its answers when it turns from a view into a table. It follows from the listed difference that columns hold instants, but nothing warns of it.

**Cause.** crates/sql/src/compound.rs:126 refuses a wall-clock column only outside UTC, and the table keeps no note of the column's kind.

**Fix.** The catalog notes the column's kind, and typing gives it that kind wherever the rows are read: in queries, `RETURNING`, `ON CONFLICT` and fills. `INSERT`, `UPDATE` and `COPY` convert to it, `LIKE` copies it, and `ALTER COLUMN … TYPE TIMESTAMPTZ` converts by the session's zone. So such a `CREATE` is no longer refused outside UTC. To refuse it in UTC too was simpler, but would have broken every model that groups by local days.

The note waits for version 13, and older tables keep their instants. Answers give such a column without a `Z`. `load --zone` refuses it, since it would shift its times. An `INSERT` of constants into it is planned, and so is slower than one into a column of instants.

**Test.** The case, and `sql/stored-local-time-outlasts-writes`. `writes/fill-keeps-its-zone` had made its column of instants from a `TIMESTAMP` constant, and now takes a `TIMESTAMPTZ`.
