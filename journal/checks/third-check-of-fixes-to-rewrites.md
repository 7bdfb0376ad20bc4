# A third check of the fixes to rewrites

An independent check of successors (`895590f8`), updates batch by batch (`36ace8aa`, `b0f9ab03`), `02f1f3ef`, `a1908f49`, `3c594f8f`, `2de3a85d` and the fixes to backups. It ran real processes of `dccd85e6` on a very busy machine, beside `9384d51c` and `02dc40cf`.

## What broke

Each broke twice out of two runs, and its control held.

| bug | kind | on `02dc40cf` |
| --- | --- | --- |
| [A subquery in a large `SET` reads a part of its table](../bugs/writes/large-update-reads-a-part-of-its-table.md) | wrong data | holds |
| [It also misses its transaction's writes](../bugs/writes/large-update-misses-its-transactions-writes.md) | wrong data | holds |
| [A rewrite revives an outranked version](../bugs/keys/rewrite-revives-an-outranked-version.md) | wrong answer | broken, but `9384d51c` holds |
| [A lost successor cannot be sent again](../bugs/backups/lost-successor-cannot-be-sent-again.md) | confirmed rows do not count | broken |
| [Alembic fails on a serial column](../bugs/clients/alembic-fails-on-a-serial-column.md) | refusal | holds |
| [A large update runs out of memory](../bugs/writes/batchwise-update-runs-out-of-memory.md) | refusal | holds |
| [A migration counts superseded rows](../bugs/keys/migration-counts-superseded-rows.md) | refusal | holds |
| [A copied `REAL` column refuses a `REAL`](../bugs/clients/copied-real-column-refuses-a-real.md) | refusal | holds |
| [A large update waits for another district](../bugs/writes/large-update-waits-for-another-district.md) | timeout | holds |
| [An earlier `INSERT` bars later retractions](../bugs/operator/earlier-insert-bars-later-retractions.md) | refusal | not run; `9384d51c` holds |

The first case for Alembic had no view, and held twice.

## What held

- 89 random histories of 30 steps agreed with a model of batches: saves, replays, retractions, replacements, rewrites, updates, deletions, savepoints, listings, fetches, views, restores and `verify`, with and without a key or a version. Of these, 20 had six nodes with fast sealing and erasure, and 20 others had workers killed.
- 32 replacements beside 38 large updates and rewrites lost and doubled nothing. All 24 rivals of an open rewrite gave it 40001.
- 26 migrations, 12 large updates, looks back, zones, parameters, temporary tables, a schema's token, and rows of 20 MiB.
- Rewrites as rows expire into a lasting view, and after a retention has grown. One run stopped at the documented 410 for a late keyed batch, and was repeated without demanding a 200.
- `load` of a half line around a rewrite, apart from the known `connectors/load-undoes-a-migrations-update`.
- JDBC's metadata, SQLAlchemy, dbt, ADBC, Ibis and asyncpg answer as on `9384d51c`. The newest dbt could not be installed offline, so it was one before 1.11.
- `+x`, twin names of keys, and tables called `.`, `..` and `-`.
- 43 rounds of rival restores, 17 with one killed. 46 keyed tables were restored after a give-up, with the same rows. In 10 of the 28 whose replays were compared at random, a given-up batch got a 409 only after the restore, as backup.md allows.

## Costs

| | `9384d51c` | `dccd85e6` |
| --- | --- | --- |
| a fill of 5,000 keys with 1,000 versions each | 1 s | 5 and 9 s |
| the next query | 0.7 s | 9 and 26 s |
| a rewrite of 8,000 small batches | 0.3 and 0.4 s | 9 and 17 s |
| their listing | 0.014 s | 12 s |
| a rewrite of 16,000 on three nodes | not run | 18 and 29 s, of the 30 allowed |

The first could not be judged on `02dc40cf`, which did not catch up with the batches. The run of 8,000 keyed batches met its script's time limit during the second rewrite.

## Replaced tests

- `tools/rewritten-batch-cannot-be-retracted` demands a 200 and the sum where it took a 409, and is stricter.
- `untraced_rows` reaches the same refusal by a statement that still mixes rows, and is as strict.
- The half line of a rewritten keyed table must now be completed, which is stricter.
- `backup::holds` is interrupted at the same statement under its new words.

## Leads

- Django's `get_constraints`, peewee's `get_columns` and psql's `\dd`, `\dD` and `\dA+` now fail, where they found no keys or no rows.
- `\d` of an index and JDBC's updatable results fail, as on `9384d51c`.
- A keyed batch whose lost part was sent again cannot be retracted after a rewrite, which http.md does not list.
- From reading: since `2c20922c` a restored batch with a dropped column passes for one that has lost rows. One statement's batch from `02dc40cf` may then bar its retraction.
- Not tried: readmission (`d66699d9`), a power loss under a backup (`a7087f87`), rewrites as keys move to new partitions, and nodes of both releases at once.
