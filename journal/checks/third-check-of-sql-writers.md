# A third check of SQL writers

An independent check of writers beside migrations, on real processes of `9384d51c` and a busy machine.

## What broke

Each case broke twice, held with its control, and broke on `02dc40cf` too. The first two lose data.

- [A large statement that tests a column named `user` takes other rows](../bugs/writes/column-named-user-takes-other-rows.md).
- [A new type empties such a column](../bugs/writes/column-named-user-is-emptied-by-a-new-type.md).
- [`load` doubles a copy of rewritten rows](../bugs/connectors/load-doubles-a-copy-of-rewritten-rows.md).
- [`load` forgets a renamed column's commas](../bugs/connectors/load-forgets-a-renamed-columns-commas.md).
- [A consumer of CSV stops at a renamed column](../bugs/connectors/kafka-stops-at-a-renamed-column.md).

## The runs

| run | outcome |
| --- | --- |
| 1,405 pairs of an open write or migration and a rival's, on 3 rows and on 5,000; where both committed, compared with the serial orders | held; on 3 rows the pairs with a swap of tables did not run, since `LIKE … INCLUDING ALL` is a syntax error |
| 121 random histories of writes, alterations and savepoints, most on 9,000 rows, beside PostgreSQL | 119 agreed; 2 ended at a refusal of `IN (SELECT …)` in a `WHEN MATCHED` that another follows |
| Five secure nodes, 120 s, 7 kills or pauses: 1,076 transactions by psycopg, psycopg2 and asyncpg with three limited tokens, beside 62 migrations by Alembic | held; asyncpg's `COPY` fails after a new type, as it does on PostgreSQL |
| A rolling upgrade from `02dc40cf` with ten alterations, under four consumers and two loads of either release | held; `load` named the two half lines that it left |
| 16 migrations, each with 7 kinds of loaded file, then repeated, grown and copied | the two bugs of `load`; a first run stopped since the script lacked `--no-header` |
| 6 migrations under a consumer of CSV | the last bug; it also stops at a dropped column |
| About 35 conditions and each of the parser's keywords in a large `DELETE … USING`; prepared statements across a new type | the first two bugs |
| Large updates and deletions by the clock, outside UTC; a keyed `DELETE` by `user` | held |
| 156 orders of updates, deletions and alterations after a half line (`f28df288`) | 4 showed [what that fix leaves](../bugs/connectors/load-undoes-a-migrations-update.md) |
| 150 sessions of three limited tokens (`38074728`): 1,312 commits in bursts, beside alterations, expiry and a lasting view | held; 5 of 18 alterations got a 503, whose message was not kept |

## Seen once, with no case

- After a column is dropped, a loaded file without a header is refused when it is named again.
- A table's name cannot stand for its row, as in `WHERE t IS DISTINCT FROM excluded`.
- `UPDATE … FROM s … RETURNING s.user || ''` is refused.

## Not tried

Other walks over names that may miss `user`, as for sort keys and parameters' types; enough sessions to have a limited
token refused; JDBC, dbt and Django; Avro during an upgrade.
