# A third check of the fixes to expiry

An independent check of `dccd85e6` on real processes, above all of [floors](../floors.md).

## What broke

All seven follow a longer retention. Each case broke, and held with `CONTROL=1`.

| bug | on `02dc40cf` |
| --- | --- |
| [The transaction that lengthens it loses a late row](../bugs/retention/lengthening-transaction-loses-its-row.md) | the same under a retention of 5 s; the case itself cannot be judged there |
| [A replacement brings an expired row back](../bugs/retention/replacement-revives-an-expired-row.md) | holds |
| [So does `load`, when its cuts move](../bugs/retention/load-revives-rows-after-an-added-column.md) | holds |
| [A given-up batch cannot be sent again](../bugs/ledger/longer-retention-bars-a-resend.md) | holds |
| [An open stream breaks](../bugs/retention/longer-retention-breaks-a-stream.md) | holds |
| [A look back at a lasting view is refused](../bugs/retention/longer-retention-bars-a-look-back-at-a-view.md) | always refused; holds on `9384d51c` |
| [A producer named `sql-…` is refused](../bugs/retention/late-batch-of-an-sql-producer-is-refused.md) | every producer is |

`finalize` does not lower a watermark whose retention had grown before. Even an `INSERT` is then refused until the retention is changed again. The limits cover that, but do not give this way out.

## What held

| what | runs |
| --- | --- |
| `retention/_floors.py`: saves, replays, retractions, statements, rewrites, changing retentions, repeated backups, restores and looks back, against a model | 9 runs of 60 to 100 s, on 3 or 9 nodes, 5 of them with kills and empty disks |
| The same from a folder of `02dc40cf`, through a rolling upgrade | 2 stopped at that refusal, and held with a change of retention after `finalize` |
| 4.5 million rows on both sides of a floor, through its erasure and three emptied disks in turn | 1, after one whose SQL was faulty |
| Long queries over lasting views, while rows fold and retentions change | 32 long and 426 short answers had their snapshots' totals; one of the two runs had 10 kills or pauses |
| Partial answers over expiring rows, with a session: their rows, and the count and first time of what they lack | 4 long and 206 short |
| `problems` of a sound cluster with 18 tables, removals, dropped tables and a backup | empty for 65 s, on 1 and on 4 nodes |
| An `UPDATE` or `DELETE` that is open across an expiry and a lowering; a lowering together with a rewrite or an `UNDROP`; the replay of an expired replacement; moved and grown files; NULL times; `verify` | once for each kind of expiry |

A first run of the last group, on `02dc40cf`, gave `load` a flag that it lacks. The model refuses `9384d51c` at its first late batch, as it should. It accepts any 410 for a look back, and for a new batch after a restore. Whether the long queries were pinned was not observed.

## Changed tests

`alter.slt` now demands a 410 for the replay of an expired batch, and no longer for a new one. That is as strict as P9 allows. No other replacement was read.

## Leads

- Folds of minutes whose gateway or leader dies, and the 64 pins of a worker.
- Floors with `accept-loss`, rebuilt manifests, an old copy of a folder, or Kafka.
- A partial answer's `times` go by the newest watermark, so they may take in rows below a floor.
- `cb565c67`, and the joined views and sorts of `0dbbcaf4`, were not run.
