# A second check of the core

An independent check of `80438098`, on real processes, for an hour at a load of 25 to 230. It read the changes since `02dc40cf` to caches, the choice of partitions, erasure, expiry and updated rows, and tried them.

## What broke

Each case repeated, and holds with `CONTROL=1`. Most are gaps in recent fixes.

| bug | class | it takes |
| --- | --- | --- |
| [retraction-after-a-whole-update-is-void](../bugs/review/retraction-after-a-whole-update-is-void.md) | wrong answer | plain use |
| [forgotten-expiry-costs-later-batches](../bugs/replicas/forgotten-expiry-costs-later-batches.md) | lost data | several faults |
| [starting-holder-hides-its-copies](../bugs/replicas/starting-holder-hides-its-copies.md) | lost data | several faults and a race |
| [unguarded-backfill-leaves-a-view](../bugs/retention/unguarded-backfill-leaves-a-view.md) | lost data | unusual use |
| [former-holder-bars-a-give-up](../bugs/replicas/former-holder-bars-a-give-up.md) | hang | several faults |
| [dateless-row-cannot-be-updated](../bugs/retention/dateless-row-cannot-be-updated.md) | broken promise, new since `02dc40cf` | plain use |
| [updated-history-outlasts-a-retention](../bugs/retention/updated-history-outlasts-a-retention.md) | broken promise | plain use |
| [one-commit-stops-retention](../bugs/retention/one-commit-stops-retention.md) | broken promise | plain use, with a large group |
| [retraction-passes-a-new-check](../bugs/keys/retraction-passes-a-new-check.md) | broken promise | unusual use |

## The runs

Four checkers in `tests/promises/cases` are new: `retention/_walk.py`, `retention/_secrets.py`, `replicas/_forgetting.py` and `caches/_moves.py`. The walk gained large batches and restores after seed 2, and rivals within transactions after seed 6.

| checker | seeds and options | result |
| --- | --- | --- |
| `history.py --regions 2 --nodes 12` | 81003; 81013 with faults of whole regions | 27 faults, 6,681 writes, 13,244 answers. Both **broke P6**, only by the known 409 for a retraction after an `UPDATE`. |
| `record/_record.py` | 81001, 81012 | Nothing broke in 8,976 writes and 21,933 answers. |
| `replicas/_lasting.py` | 81002 with `LEDGER=1`; 81004 with `power,full` on six nodes | Both hold, over 696 commits. |
| `caches/_estimates.py` | 81005 | None of 10,560 values missed its bound. |
| `caches/_moves.py` | 1 to 4 | All hold, over 54,103 answers in two regions. |
| `retention/_secrets.py` | 1; 2 with faults | None of 1,883 erased names was on a disk. |
| `retention/_walk.py` | 2 | **Broke**: the row without a date. Later walks avoid it. |
| | 3, with 700 copies and faults | **Broke**: the void retraction. Later walks pass over it. |
| | 1, 8; 7 with 1,500 copies; 5, 6 and 9 with restores; 10 from `02dc40cf` | All hold. |
| | 11, with 400 copies and faults; 13, with 200 copies | Both hold. |
| `replicas/_forgetting.py` | 4, 7, 9; a second run of 1 | All hold. |
| | 1, 3 | **Stayed unhealthy.** That version never deleted `set-aside`, and did not print why. |
| | 5, 6, 8; a second run of 3 | **Stayed unhealthy**, with the 503 of the forgotten expiry. |
| | 2 | Not judged: it repeated `accept-loss` at a gateway that had stopped for it. |

The case of the forgotten expiry held in two drafts with tiny batches, and in one of three runs with 24 old batches. With 14 it broke in three of three. Four runs of drafts of cases were not judged, through errors of their own.

These held in single scenes:

- 18 shapes of a look back at a lasting view, and one after its retention was lengthened: each was right or a 410.
- 12 large `UPDATE`s, `DELETE`s and `MERGE`s against DuckDB; 16 guarded views refused no good row.
- Lifetimes after updates of 240,000 rows, and updates of the years 1 and 9999.
- A keyed fold in parts, with corrections, a `DELETE` and a retraction.
- A loss stays named by a view through expiry, restores and `UNDROP`, and by a table through a whole `UPDATE`.

No run judged P50, P51, P52, P55 or P58 to P60, or a rolling upgrade.

## Leads

- A worker's spilled sort outlives a killed gateway by a lease of 20 s, and no erasure seems to wait for it. From reading. Six tries held, but none was seen to spill, so they prove nothing.
- After a whole `UPDATE`, a given-up batch that is sent again gets `"duplicate": true`, though its rows do not count. The runbook allows that, but a 409 would tell the producer.
- `as_of` on a lasting view gets a 410 under `ROLLUP`, though the query reads the view once.
- `_record.py` met eight slow 404s for retractions that may have taken effect.
- `cohorts` in crates/node/src/writes/lifetime.rs walks every step of every bucket: an update took 0.4 s with a year of future days under a retention of a minute.
- `count_staged` does not try a transaction's rows on a view that was made while it was open. From reading.
