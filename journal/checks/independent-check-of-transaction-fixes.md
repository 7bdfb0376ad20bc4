# An independent check of the fixes to transactions

It covered dropped columns, the expiry of tokens, advisory locks, what clients keep open, one catalog for a statement,
retractions after updates, and the lifetimes of updated rows. It compared a debug build of those fixes with 02dc40cf,
and then ran the finds again on a release build of b3dd9329.

## What broke

Each holds on 02dc40cf. The controls hold too, except that of the late rows, which ran out of batches.

| bug | at b3dd9329 |
| --- | --- |
| known/prepared-bounds-get-two-zones | holds; a constant inside `ANY('{…}')` still follows the later zone |
| overload/joined-cursor-ends-at-an-unrelated-erasure | holds; a filter by `date_trunc` or `extract` still counts as all times |
| retention/late-rows-make-an-update-time-out | holds, in 14 s and 17 s against 1.5 s and 1 s; the timeout was seen only on the debug build |
| retention/update-runs-out-of-batches | holds |
| overload/open-update-fails-anothers-inserts | broken; ab5da317 came later, and was not run |

Costs that the fixes had foreseen:

- A table without a retention had rows of 60 days from 02dc40cf, was updated, and then got a retention of 3 days. It kept
  160 rows where its untouched twin kept 15. docs/sql.md says that an updated row expires with its old batch.
- An `UPDATE` of a year that 02dc40cf had stored took 10 s instead of 2.8 s, and 28 s on the debug build.
- A batch that has lost a row to a `DELETE` cannot be retracted once an `UPDATE` of another batch has met its times. That
  is so even if the `UPDATE` came before the `DELETE`.
- A binary `COPY` refuses the `REAL` 1e-40.

## What held

| tried | result |
| --- | --- |
| Fetches after 6 series of drops, renames and new types, now and at an old snapshot; 31 statements that might show a dropped column | No dropped column was shown. |
| Tokens with a slow gateway, after a restart of all nodes, with a voter dead; a sole node with a fast and then a slow clock | Right, but for the first request after a start: once an expired token was taken, and once a good one was refused. |
| 15 clients numbering rows under advisory locks for 50 s, with savepoints, timeouts, a pause and a kill | 357 commits, none lost, no number twice, all locks free afterwards. |
| Retractions and replacements beside updates and erasures for 45 s, with a pause and a kill | 328 confirmed and 69 refused; every batch was whole or gone, and no untouched one was refused. |
| 12 forms of update before a retraction | No updated row outlasted one. |
| 20 transactions that create and fill a table, with savepoints, truncations and drops | As on 02dc40cf. |
| Writes under `as_of` and `REPEATABLE READ` beside `ADD COLUMN` | As on 02dc40cf. |
| Concurrent, slow, wide and keyed `COPY`s in 256 MiB | As on 02dc40cf. |
| Updated tables against untouched twins under shrinking retentions, also after an upgrade | No row expired early. |

Two runs gave no verdict. One used `EXCEPT ALL`, which is not supported. In the other, the first of 12 cursors hung on
02dc40cf after an erasure.

## The changed cases of advisory locks

Two gained a demand. The other two now let a `ROLLBACK` wait for the fault to heal. Their demands on the lock are as
strict, but they no longer show that a `ROLLBACK` returns during an outage.

## Leads

- A cluster of both releases was not tried.
- Process ids are counted by each gateway. If two sessions share one, a gateway may break the other's advisory lock as a stray.
- A retraction after a restore, since a backup has no notes of updates.
- Large updates beside a steady stream of erasures.
