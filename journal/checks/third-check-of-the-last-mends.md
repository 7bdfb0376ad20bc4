# A third check of the last mends

An independent check ran `910b70f0` as processes, beside `ce4c0d7d` and `02dc40cf`.

## Tests that have changed since `fc4115ef`

| test | verdict |
| --- | --- |
| tools/rewritten-batch-cannot-be-retracted | Stricter: keyed tables must now give the same sums. It has no superseded row, so it does not test the reason for the former 409. |
| backups/rewritten-rows-lose-their-last-copy | As strict. The former case can no longer be judged, since the rows stay in their partition. |
| `half_a_line_that_was_written_anew…` | Stricter: after a fill the line must be completed. |
| `a_batch_stays_whose_rows…` | The same demands, with another trigger. |
| the memory watches | As strict. They leave out only children that lack the argument `sandbox`. If that were renamed, they would silently miss all sandboxes. |
| `905e77d1`, the index | Stricter: it demands both the mend and the error. |
| `905e77d1`, the released holder | Weaker: it no longer loses unsynced files. That path still gives up a copy, as [its journal](../bugs/known/released-copies-bar-a-give-up.md) says. |

The Rust tests and the watches were only read.

## What broke

Each broke in two runs of two, and its control held.

- [upgrades/restored-update-outlives-a-retraction](../bugs/backups/restored-update-outlives-a-retraction.md), also on `02dc40cf`.
- [upgrades/filled-column-gets-its-null-back](../bugs/operator/filled-column-gets-its-null-back.md), not on `ce4c0d7d`.
- [connectors/kafka-fills-a-new-column-with-an-old-name](../bugs/connectors/kafka-fills-a-new-column-with-an-old-name.md), on neither.
- [retention/load-blames-a-rival-at-a-floor](../bugs/retention/load-blames-a-rival-at-a-floor.md), on neither.

Two that the journal knows showed in one run each. A file that `02dc40cf` had loaded [revived 3,856 expired rows](../bugs/retention/moved-cut-revives-expired-rows.md), which the README does not say. And a new file [lost its late row](../floors.md#what-is-still-refused) in a restored table, as on `02dc40cf`.

## What held

| change | tried |
| --- | --- |
| `58758ee3` | 74 random histories of updates, moved times, fills, transactions and restores against a model, with 369 retractions and replacements; a producer of 256 bytes |
| `bd2f95e1` | 45 queries over a transaction's texts of 70 KB against short ones, with and without a key. Ten were checked only for errors. |
| `21177512`, `481262d1` | 72 reloads of grown files, by expiry, retention, fill and restore. No row counted twice. |
| `b409249b` | Replacements after an update, a fill and a restore. A second replacement may bring the expired row, as any new batch may. |
| `6ae3112d` | `load --create` under eight kinds of name; a column widened and then renamed |
| `b49973b5` | Eight more alterations before a resend: four 409s and no wrong value. One 409 followed only a `CHECK`, a new column and its later default. |
| `4982eb71` | One folder backed up before an upgrade, after it, and after `finalize` |
| `1492bbb3` | Listings of 2,600 batches on six nodes over two rewrites, with and without a key |
| `fee52894` | Five runs of `accept-loss` with a site absent, two of them with a real loss |
| `84338172` | Calls and columns of such names. Only an alias named `pg_catalog` now gets an error. |

Three runs of the histories, one of the listings and three of the long producer failed by mistakes in the scripts.

## Leads

- The tool of `02dc40cf` can back up a finalized cluster, and restores that, though the keyed batches are probably blanked. Replays then got a 400, with no control.
- `59649904` spares only `NOT NULL`. A `CHECK (… IS NOT NULL)` on a filled column may still bar all retractions. [It did](../bugs/operator/check-of-a-filled-column-bars-all-retractions.md).
- A disk that is copied within the 30 s of an excuse was not tried, nor was load under kills, pauses and cuts.
