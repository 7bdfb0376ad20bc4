# Fourth check of the core

An independent check of commit `1694706f`.

## Finds

Each repeats, holds with `CONTROL=1`, and is in `02dc40cf` too.

- `writes/lateral-merge-takes-other-rows.py`: a `MERGE` whose source reads the target's row removes unmatched rows from a table without a key, beyond 4,096 rows.
- `keys/own-delete-hides-a-later-correction.py`: after deleting over 100,000 keys, a transaction reads half of a later batch, misses a row with its next `DELETE`, and commits.
- `record/session-loses-a-partly-folded-batch.py`: a lasting view's partial answer goes backwards once a partly folded batch is truncated.

## What was tried

| Script | Seeds | Size | Result |
|---|---|---|---|
| `history.py`, 6 nodes | 41001 | 39 faults, 9,490 writes, 18,435 answers | holds; P52 and P59 not judged |
| `replicas/_storm.py` | 41003 | 22 faults, 2,577 writes, 1,697 answers | holds |
| `record/_record.py` | 41002 | 9 faults, 6,237 writes, 18,162 answers | broken, see below |
| `replicas/_interleaved.py`, new: overtaken transactions | 2, 3, 4, 8 | seed 4: 1,617 commits, 29 faults, with 10 power losses and 5 full disks | holds |
| `keys/_bulk.py`, new | 1, 2 | 398 saves, 68 kills | holds |
| `caches/_composed.py`, new | 1, 2 | 9,296 cached answers, 8,465 looks back | holds |
| `caches/_forgotten.py`, new: across `accept-loss` | 2 | 615 answers | holds |

Seed 1 of `_interleaved.py` showed the stale reads below. Seed 6 broke by a flaw of its model, since mended.

`record/_judge.py` is out of date: updated rows without a key are now retracted with their old batch, and get one batch for each origin. On a 50-second rerun, modelling both made every answer exact. One break remains, as the judge still counts an `UPDATE` as one batch in `missing`.

## Leads

- Finish mending that judge, and rerun seed 41002 for 200 seconds. Its break of D38 and P33 is probably the judge's too, but that record was not kept.
- Reads after a transaction's own `TRUNCATE` or keyed rewriting `ALTER` omit later batches. Only the commit fails.
- Any worker's restart voids a whole long fold, so frequent restarts may stop expiry.
- By reading only: the third find through a retraction or a keyed table, and `missing.batches` counting rewritten batches twice.
- One commit got 58000, "does not serve method", from a starting worker.
- Not tried: bounds of estimates under deltas, keyed rewrites during hand-overs with continuous expiry, cuts between the hub and its subscribers, a secure cluster, upgrades.
