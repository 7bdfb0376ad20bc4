# `UPDATE`, `MERGE` and `ALTER TABLE` in the simulation

**Problem.** The simulation ran none of these, though they are the most knotted part of the keyed path, which is about to be rebuilt. Seeds from 40,000,000 on now do, beside the same troubles as the other keyed seeds. No draw of an earlier seed has changed.

## How to judge a statement whose outcome is unknown

Only the last option was built. The others fell on paper.

| option | verdict |
| --- | --- |
| Leave its meter unjudged, as the history check does | A storm makes most outcomes unknown, and those are the ones of interest. |
| Repeat it under a guard such as `WHERE op < 17` | A rival's batch overwrites the guard, so writers could not race. |
| Replay all writes in the order of their snapshots, as `keys.py` does | It needs each snapshot, which a lost reply does not give. |
| **Search the orders of each slot's writes** | A slot is three meters at one time, with at most seven writes, so the search is small. Nothing is repeated or excused, and a statement that fails with a plain error must leave no trace. |

The three rows of a slot are always written together. So a statement meets no phantom, and one that is torn between partitions shows in a sum.
A change of columns is no write of the model at all: whenever a column is there, it must have its default plus the updates that named it. A fill that overwrites a rival, or skips a row that a retraction brings back, therefore fails.

## Results

A seed takes about 11 s of CPU in a debug build, with some 60 writes and a few rounds of changes to the columns.

- **A planted error.** With the comparison in `check_keys` of `node/writes/validation.rs` made always true, each of the first four seeds failed with a lost update. Nine wrong histories are unit tests of the model.
- **A wrong guess.** The model at first took a `MERGE` that deletes three rows of an expired slot for a break, in seed 40000035. It had read them before they expired, and a deletion counts what it read.
- **A bug.** Once in about 300 runs, in seed 40000079, the table's erasure was not done 60 s after the storm, and waited for no node. [One lost message](bugs/keys/lost-call-holds-up-an-erasure.md) does that.

**Not simulated** are tables with a version column, changes of the retention, give-ups and `load`.
