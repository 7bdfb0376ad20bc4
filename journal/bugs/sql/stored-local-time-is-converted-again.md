# sql/stored-local-time-is-converted-again

**Found by** an independent check. Its lines of code are those of release 0.6.

wrong answer · plain use · P21, D56

**Showed.** In a session in UTC, `CREATE TABLE model AS SELECT ts AT TIME ZONE 'Europe/Zurich' AS local_time` stores 12:00 of Zurich as the instant 12:00 UTC. `local_time AT TIME ZONE 'Europe/Zurich'` is then 14:00, where PostgreSQL and a view of the same query give 10:00. A session in Zurich reads its hour as 14 (2 of 2 runs). So a dbt model changes its answers when it turns from a view into a table. It follows from the listed difference that columns hold instants, but nothing warns of it.

**Cause.** crates/sql/src/compound.rs:126 refuses a wall-clock column only outside UTC, and the table keeps no note of the column's kind.

**Fix.** It is open. This has been proposed: Note on the column that it was made of a wall-clock time, and type it so when it is read, or refuse `AT TIME ZONE` and other zones' sessions for it. Refusing the `CREATE` in UTC too is simpler, but breaks models that work today.

**Test.** The case, which is expected to fail.
