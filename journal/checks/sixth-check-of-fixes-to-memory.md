# An independent check of the memory budgets, fills, dashboards and stored sums

It covers ec3b3bda to b75162f5, 44a5b11d, da270774 and c4bc5f21. It ran release builds of 78350ce3 for about 20 minutes, on four cores of a machine with a load of 60 to 140. So no time is judged.

## Finds

| case | class | what it takes |
| --- | --- | --- |
| `restored-table-refuses-its-replays` | broken promise, new with 2a8a93c9 | A batch from between two migrations is replayed after a restore. 326 of 779 such replays were refused, and none before that change. |
| `upgrade-respells-a-fill-wrongly` | wrong answer, partly new with c4bc5f21 | Six rare forms in a `USING` of 0.6 have other values after the upgrade, or fail. |
| `short-default-stops-a-restore` | broken promise | Defaults take a batch past 192 MiB, with less than 256 MiB of text. Twelve `DECIMAL` columns on a million rows are enough. |

## What held

| part | what ran |
| --- | --- |
| Moved meters | Three runs of 80 to 150 s on nine nodes with 256 MiB, with up to 600,000 meters, six tables and 53 kills in all. Two had deletions, one had views, and one rolled from 0.6 through `finalize`. Counts, sums and lookups equalled a model after each of 267 steps. No node passed 202 MiB. |
| Dashboards | 18 nodes, while two partitions were paused or killed and returned one by one, and a gateway was paused. All 8,345 answers, under each `on_unreachable`, equalled a recomputation less `missing`. Whether a hub served any was not observed. |
| Very large filled batches | Seven histories with `NOT NULL`, a `CHECK`, keys, changed defaults, dropped columns and later types. Each was restored twice, with the same sampled rows, totals, fetches and replays. |
| Rows on which a fill fails | Five kinds of `USING` over superseded bad rows. Fetches equalled a model, also after a restore. |
| Former declarations | 600 random histories of migrations, 100 of them made by 0.6. Without a restore, every replay was a duplicate. |
| Fills of 0.6 | 142 of 151 expressions kept their values. Eight are the find's, and one is the known list of rows. |
| Products of stored sums | 33 statements and transactions between two releases. All gateways agreed on the rows left, also after the erasures and `finalize`. |
| Many groups | 39 random aggregates over joins and windows: 37 equalled DuckDB, and two got a 413 with 256 MiB, as before the change. So did 1.4 million groups after a window equal DuckDB. With `count(DISTINCT)`, that query timed out at 60 s. |

| case | size | memory |
| --- | --- | --- |
| `each-table-keeps-samples-outside-the-budget` | 800 tables, ten times its own | at most 142 of 512 MiB |
| `moved-meters-are-listed-outside-the-budget` | 8 million meters, four times | at most 221 of 256 MiB, once loaded |
| `each-keyed-table-takes-the-directorys-budget` | 2,000 tables and 32 million meters, five and 2.5 times | at rest, 67 MiB at the gateway, and up to 229 of 256 at the others |

## Leads

- Before `finalize`, an upgraded gateway rounds a product of stored sums in one statement and not in the next. In one transaction, `UPDATE … WHERE a * b = 0` took two rows, and then a `DELETE` with that condition took one of them. It is exact once the transaction has added or updated rows.
- A view with a retention and `sum(a * b)` fails after `finalize` if 0.6 took a finer row, and its table's rows stop expiring. The changelog names the failure. Its way out, a cast, means a new view without the history. Until `finalize`, an upgraded gateway refuses such a row and one of 0.6 takes it.
- A gateway with 2,000 keyed tables had 2,530 open files, probably for their spilled directories. A low hard limit was not tried.

## Not reached

Ten times the size for the last two cases, the other cases of `limits/`, full or failing disks during a spill, a slow hub's trial, and floods of waiting dashboards.
