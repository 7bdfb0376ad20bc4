# A second check of the replicas' fixes

This checked `c0db54d3` and `34c4cdb8` on real processes.

## What broke

Each case still fails on `d092966a`, and its control holds on `a784ca54`.

| bug | kind | runs that failed | on `02dc40cf` |
| --- | --- | --- | --- |
| [Large corrections starve new readings](../bugs/overload/large-correction-starves-live-batches.md) | regression | 3 of 3 | holds |
| [A burst of corrections shuts readers out](../bugs/overload/burst-of-corrections-shuts-readers-out.md) | hole in a fix | 3 of 3 | fails |
| [An erasure leaves segments unequal](../bugs/replicas/erasure-leaves-segments-unequal.md) | hole in a fix | 3 of 3 | not run |

Two first drafts held. That of the burst built its bodies while it sent them, and retried after a 429. In that of the erasure, the replica missed no batch.

## What held

Random runs saved, deleted and retracted rows, and compared counts and sums with a model. They had tables with and without a key, and with and without a retention of 40 s. All had kills and pauses. No answer was wrong, no node panicked, and every erasure ended.

| build | nodes | further faults | runs |
| --- | --- | --- | --- |
| `be0764e1` | 3 | founded by `02dc40cf`, both releases with nodes that go back, then `finalize` | 1 |
| `be0764e1` | 3 | one node's shards wiped or overwritten, all killed at once | 1 |
| `be0764e1` | 6 | none | 1 |
| `a784ca54` | 6 | founded by `02dc40cf`, both releases, then `finalize` | 1 |
| `a784ca54` | 3 | no free descriptors; rot in two runs, wipes in one | 4 |
| `a784ca54` | 3 | none | 1 |
| `d092966a` | 3 | both releases, `finalize`, no free descriptors, all killed at once | 1 |
| `d092966a` | 6 | all killed at once | 1 |

Files of tables with a retention were often unequal, which `docs/guarantees.md` allows. Unequal files of the other tables led to the third bug.

- Segments were equal when a replica was down across an added, dropped, renamed or retyped column, an `UPDATE`, an index or a view.
- A keyed load of 80,000 rows a second got no 429 through a pause, a wiped replica and a dead one.
- An upsert on a lagging shard ended at its `statement_timeout`.
- A backup of 48 million rows, a third of them corrections, was restored in 49 s with the right count and sum.

## Changed tests

No assertion was replaced. `34c4cdb8` cut `a_segment_has_the_same_bytes_whatever_it_was_merged_from` from 16 shapes to five. None of them has an erasure.

## Leads

- Weights also decide where blocks are cut, so large segments may differ in more than their index.
- A batch in several lagging partitions needs a turn in all at once, and a failed try uses up the turns that it got.
- `restore_rest` copies as a producer does, so it gets a 429 where the rest of a restore waits.
- A save with an offset is staged, and may wait for a resolver beyond the 30 s of P12.
- `include_released` does not ask whether a copy without an entry has missed an erasure. Such a copy might bar a give-up and never be taken back.
- Dated digests under a forgetful ledger, bad sectors, spliced logs and `readmit` were only read.
