# The work that was never released

**The problem.** Work toward 0.2.0 went on after `02dc40cf`, up to `7a12138a` and `f506ed5c`. It failed two tests and never landed. It mixed fixes with features and changes for speed, and changed the ledger's formats with no new version.
Its commits are gone, but its tree is kept as **`7c508f85`**. The next commit, `a17e1d27`, takes it out again. Hashes that its entries cite are those of the lost commits.

To keep that tree and mend it would have meant checking 15,000 lines, and migrating formats that no release had. So each fix came back by itself.

## Fixes

| bug | now |
| --- | --- |
| [pairs/new-epoch-hides-expired-rows](bugs/pairs/new-epoch-hides-expired-rows.md), a lost row | back, with its test |
| [sql/window-key-with-a-subquery](bugs/sql/window-key-with-a-subquery.md), a wrong answer | back, with its test |
| [query/corrections-of-several-batches-void-the-cache](bugs/query/corrections-of-several-batches-void-the-cache.md) | back, and fallbacks now log what they hide |
| [query/many-computed-texts-outgrow-memory](bugs/query/many-computed-texts-outgrow-memory.md) | back, with its case |
| [ledger/foreign-seed-at-a-start](bugs/ledger/foreign-seed-at-a-start.md) | back |
| [pairs/erasure-waits-for-other-tables](bugs/pairs/erasure-waits-for-other-tables.md) | back, with no change of a stored format |
| [known/cut-off-gateway-does-not-wait](bugs/known/cut-off-gateway-does-not-wait.md) | back, with the fault run's strict rule |
| [known/wider-type-bars-every-look-back](bugs/known/wider-type-bars-every-look-back.md) | back, with its test |
| [ledger/lost-call-holds-an-expiry](bugs/ledger/lost-call-holds-an-expiry.md) | back, with its test |
| [ledger/shorter-retention-waits-for-a-removed-loss](bugs/ledger/shorter-retention-waits-for-a-removed-loss.md) | back, as a new command of version 11 |
| [tools/backup-outrun-by-purges](bugs/tools/backup-outrun-by-purges.md) | back, as a new step of version 11 |
| [a refused expiry is named in `problems`](bugs/known/failing-view-stops-expiry.md) | back, under version 11 |
| [looks back past an erased meter](bugs/pairs/erasure-bars-other-months-and-meters.md), [the fence around slow attempts](bugs/saving/slow-attempt-holds-up-an-erasure.md), and [an idle ledger's notes](bugs/ledger/idle-ledger-grows.md) | back, under version 11 |
| groups that were too old at their fold stayed for a day | mended with [late rows](bugs/backups/restore-counts-expired-rows.md) |
| a condition with `random()` was moved below a window | back |

## Tests

The history check has its fleet of 40,000 meters, `--throng`, `--upgrade-to` and the strict rule for `wait`. Fifteen cases came back. Four things did not:

- the joins of many rows to many, which test a feature
- `memory_pool.rs`, which needs a new metric
- `benchmarks/overload-holds-elections.py`, whose fix was unproven
- the changes to `differ.py`, which test features, and compare fewer operands of `stddev` and `power`

## What stays out

All of this is in `7c508f85`, and its entries say so under their headings.

- **Features:** [joins of many rows to many](many-to-many-joins.md), and the ledger's usage by kind.
- **Speed:** [series order](series-order.md), [aggregation](rooflines-of-aggregation.md), point queries, [corrections](corrections-at-the-mark.md), and the patience of overloaded nodes. The fixed costs of a batch [have come back](fewer-wake-ups.md).
- **Bugs that cost only speed:** [a second home](bugs/ledger/a-correction-gives-a-second-home.md).
- **Its measurements:** [timings](runs-of-0.2.md) and [the national fleet](national-fleet.md).
