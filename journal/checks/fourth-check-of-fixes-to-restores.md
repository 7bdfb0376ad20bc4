# Fourth check of the fixes to restores

An independent check read the day's fixes to backups, restores, retractions, floors and waiting deletions. It ran builds of `1b7fc208`, `48543f28` and `48ab8519` beside `02dc40cf`.

## Tried

- **Source against two generations of restores**, 40 to 80 random tables a run. Seeds 1 to 7, 12, 14, 23, 24 and 31. Six began on `02dc40cf`, and three killed the restores.
- **Give-ups and resends** before and after a restore, under changing retentions: seeds 1 to 6, 21 and 22.
- **Growing files for `load`** through floors, an upgrade and a restore: 50 tables, seeds 1 to 6.
- **Kills and pauses** under saves, retractions, replacements, deletions and backups, each of which was restored: seeds 1, 2, 5 and 7. Three runs mixed the two releases. No answer lacked a row, doubled one or had a removed one.
- **1,280 waiting deletions** with a node down, then a backup and that node's return: exact.

## Finds

Each holds with its trigger left out.

| case | what |
| --- | --- |
| backups/load-drops-young-rows-at-a-passed-floor | With no fault, `load` exits with 0 and calls young rows too old. Regression. |
| ledger/passed-floor-bars-a-resent-batch | The same cause gives a resent batch a 410. Regression. |
| ledger/passed-floor-drops-an-unexpired-row | The same cause cuts one at too high a floor. |
| ledger/floor-bars-a-resent-replacement | A 410 for young rows. Regression. |
| backups/restored-floor-refuses-a-replayed-replacement | A 404 for a duplicate. Regression. |
| upgrades/earlier-command-restores-no-bar | A forbidden row returns. Regression of `506da42b`. |
| upgrades/second-restore-confirms-an-empty-retraction | A confirmed retraction leaves its rows. |
| upgrades/earlier-command-backs-up-no-floor | The earlier `backup` is not refused if no batch is left. |
| backups/restored-loss-keeps-its-updated-rows | A retraction is a 404 only after a restore. |

The first seven are mended: six hold on `3762769b`, and the second restore on `48ab8519`.

## Leads

- A keyed batch's row that was left out as too old counts once the batch is given up and resent under a longer retention.
- A retracted and given-up batch's replay was a 409 after a new type, and a 400 after a new `CHECK`.
- After a restore, a given-up late batch wholly below the inherited floor gets a 410, though it counted.
- By the code, a later floor above an inherited one cuts a new file at the higher of the two.
- By the code, a batch that is sent with an offset is never cut at a floor.
- The replacement of a given-up batch whose updated rows count is a 404.
- Each `DELETE` of a transaction is slower than the one before: 1,024 took a minute on a busy machine.
- Not tried: `accept-loss` during a backup, S3, and a search of the disks after an erasure.
