# A second check of the fixes to erasure

An independent check tried `bac17455`, `152fb34a` and `c52d65e3` on real clusters, in builds of `58b6c67a`, `be0764e1` and `a784ca54`. Their author names no test whose demand was replaced.

## What broke

- [A starting replica empties a retraction's gap](../bugs/pairs/starting-replica-empties-a-gap.md), which gave wrong answers. `02dc40cf` holds.
- [A `DELETE` leaves a meter's wholly expired batches on disk](../bugs/retention/erased-meter-keeps-its-expired-batches.md).
- [A survivor in an outlined epoch gives a lasting 503](../bugs/pairs/survivor-in-an-outlined-epoch.md).

The first showed on three nodes in 4 runs of 4. On six nodes with a paused gateway, one script showed it in 6 runs of 6, and drafts of the case in 1 of 10. That difference was not traced. Restarting three of six showed it in one run, and restarting all did not.
Its fix was read, but not run. In `d092966a` the second holds, as do 36 variants of it.

## What held

Random tables got batches, deletions, updates, retractions, replacements, alterations and transactions. Each answer, of 18 shapes of query, was asked for again with `as_of`. None differed. The 410s were not judged, and these runs missed the first bug.

| seed | nodes | beside it | same answer | 410 |
| --- | --- | --- | --- | --- |
| 1 | 6 | nothing | 2,317 | 4,582 |
| 2 | 6 | more retractions | 1,574 | 3,234 |
| 3 | 3 | an upgrade from `02dc40cf`, then `finalize` | 1,120 | 2,748 |
| 4 | 6 | kills and pauses | 1,543 | 2,617 |
| 5 | 6 | retractions of updated rows | 2,532 | 4,955 |
| 6 | 9 | outlined epochs, which gave the third bug's two 503s | 1,266 | 2,519 |
| 7 | 3 | retractions, kills and pauses | 1,190 | 1,801 |

Seed 3 also had six 404s for views. A change of a column's type before `finalize` gives those, as on `02dc40cf`.

- **A dead holder.** 8,000 deletions went through, and answers were right after its return. Long predicates got their 429 at 16 MiB, and the erasure then ended.
- **Fences.** Under kills, pauses and steady erasures, none of 11,617 batches and 117 large transactions was lost or doubled. None of 165 erased values stayed on disk.
- **Notes of the time.** Every second of twelve minutes had a right snapshot, across thinning and a restart of all nodes.
- **Cut batches.** `DELETE`, `MERGE` and savepoints erased their expired rows, also after an upgrade. `verify`, backups, restores and replays agreed.
- **`DELETE … RETURNING`.** 50 forms gave the same on both releases.

Five runs failed by mistakes in their scripts. A sixth restarted a second node of three, and met the documented wait of the ledger, as did a run without deletions.

## Leads

- Past an erased meter, `(meter, x) IN (…)`, `meter IN (8, NULL)` and an `OR` of conjunctions get a 410, though they name only other meters.
- `ec7dffa4` and `8ec8e90f` were only read.
- Seventeen tables with 16 MiB of deletions each may exceed the one message that a starting worker is sent.
- A round for wholly expired batches calls for no search of keys, so `done` may come before their claims go.
- An erasure of expired rows leaves no gap, so an unread result that has them may outlast it.
