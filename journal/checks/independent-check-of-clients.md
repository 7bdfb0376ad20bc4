# An independent check of clients

A check of `b112eaa9` on running processes: SQL writers beside DDL, drivers, tokens, the tools' rights, Kafka with TLS and SASL, and the console.

## What broke

Each bug has an entry in [bugs/clients](../bugs/clients) and a case in `tests/promises/cases/clients`. Each case broke in at least two runs, and holds with `CONTROL=1`. The console's cases need Chromium, which `tests/promises/run` does not install.

| cause | bugs |
| --- | --- |
| The parts of one statement are planned under different catalogs. | created-table-swaps-its-columns, created-table-rounds-a-retyped-source, insert-mixes-two-catalogs, cascade-takes-a-view-that-has-moved-on, retried-write-keeps-its-description, update-misses-a-column-it-never-named, query-misses-a-swapped-table |
| A commit does not check all that it took from the catalog. | rebuild-undoes-a-rivals-alter, drop-takes-a-renamed-view |
| Rights are checked for tables, and not for views. | owner-purges-anothers-history, renamed-view-enters-a-tokens-reach, hidden-name-is-retried-to-the-timeout |
| The console takes every statement for a query, and reads only some of an answer's fields. | console-sends-a-write-twice, console-calls-a-write-cancelled, console-hides-given-up-rows, console-hides-caveats, console-miscounts-missing-rows |
| Others | binary-copy-takes-an-integer-for-a-real, copy-is-no-listed-statement, insert-after-undrop-meets-no-rival, many-tables-bar-a-simple-view |

## Runs

- **A secure cluster under load.** Five nodes took batches, `INSERT`s and transactions over three tables, beside two clients of DDL, 44 faults (kills, SIGTERM, pauses, cuts of a node's peer port) and 68 revocations. In two runs, of 150 and 200 s, none of 16,622 requests was lost, doubled, or saved after a refusal. No token added a row once its revocation had returned.
  - Both runs showed update-misses-a-column-it-never-named and query-misses-a-swapped-table.
  - The second also moved a column's values to a new one and dropped the old. That left NULL in 47 of 1,204 confirmed rows, as in writes/migration-drops-a-rivals-values, whose case still failed at this commit.
- **Kafka.** Five consumers (plain text, a client certificate, and PLAIN, SCRAM-SHA-256 and SCRAM-SHA-512 over TLS) fed a secure cluster with a token that may only write. Logins lasted four seconds. They outlasted two kills, a stop and a pause of the broker, a killed gateway, and added columns and checks. Each saved 9,120 rows and 480 dead letters once. Another authority, a wrong host name and a wrong password were refused.
- **A rival within a transaction.** Over 1,197 random pairs of some 55 writes and migrations were run. Where both committed, the result was compared with both serial orders. That showed drop-takes-a-renamed-view, and rebuild-undoes-a-rivals-alter with `LIKE`. Four other differences lost nothing. Two of the six clients ended early, at many-tables-bar-a-simple-view. A first try to repeat that, with 3,000 narrow tables, held.
- **A migration that commits during a statement.** 24 pairs ran 30 times each, and showed six of the first row's bugs. `MERGE`, `ON CONFLICT`, `DELETE`, `TRUNCATE` and `ADD CHECK` gave a serial result or 40001.
- **asyncpg against PostgreSQL.** Of 134 statements with parameters, new types and odd texts, seven differed. Five had arrays of numbers, which clients.md excludes. One compared a mean at 20 digits, and PostgreSQL refused one.
- **Rights.** About 50 statements under four limited tokens, and 12 runs of `load`, `verify`, `sql` and `token`, showed only what is listed above.
- **Cases that held.** A schema's owner can insert twice in a transaction. The first forms of two cases held too: the rebuild under `SERIALIZABLE`, and the retried write with a slow subquery.

## Leads

- A command that passes a revocation under a leader that is elected again was not aimed at. By reading, `Command::UnlessRevokedSince` in each entry closes that way (crates/ledger/src/ticks/sending.rs).
- A lone write on the PostgreSQL port gets 40001 if a rival's DDL commits while it runs. Only a conflict at its commit is retried.
- `ALTER TABLE s1.t` got 40001 while others made views in other schemas. By reading, `plain_views_naming` takes any view with the word `t`.
- A schema's owner can change the retention of a view in its schema whose table it may only read, though it could not have made that view.
- Not tried: JDBC, a schema registry over TLS, Kafka's ACLs, `max_bytes_moved`, and the console on a secure cluster.
