# A third check of the core

An independent check of the code at `fc4115ef`, on real processes, for 45 minutes at a load of 70 to 170. It read the changes since `80438098` to updated rows, trims, looks back and sessions, and tried them.

## What broke

Each case repeated, and holds with `CONTROL=1`. All are in recent fixes or beside them.

| bug | class | it takes |
| --- | --- | --- |
| [erased-row-passes-for-a-survivor](../bugs/record/erased-row-passes-for-a-survivor.md) | wrong answer | plain use and a race |
| [expiry-hides-an-updated-row-from-its-retraction](../bugs/retention/expiry-hides-an-updated-row-from-its-retraction.md) | wrong answer | plain use |
| [large-delete-revives-an-outranked-version](../bugs/keys/large-delete-revives-an-outranked-version.md) | wrong answer | plain use |
| [producer-name-passes-for-a-note](../bugs/saving/producer-name-passes-for-a-note.md) | lost data | very unusual use |
| [unrelated-erasure-fails-a-transaction](../bugs/commits/unrelated-erasure-fails-a-transaction.md) | broken promise | plain use |
| [tracing-counts-rows-and-batches-twice](../bugs/tools/tracing-counts-rows-and-batches-twice.md) | broken promise | plain use |
| [restore-bars-an-emptied-batchs-replacement](../bugs/backups/restore-bars-an-emptied-batchs-replacement.md) | broken promise | unusual use |
| [session-begun-in-an-outage-loses-rewritten-rows](../bugs/record/session-begun-in-an-outage-loses-rewritten-rows.md) | broken promise | several faults |
| [waiting-trim-bars-a-resend](../bugs/retention/waiting-trim-bars-a-resend.md) | broken promise | several faults |

## The runs

Three checkers in `tests/promises/cases/history` are new: `_corrections.py`, `_rivals.py` and `_replays.py`. The first gained restarts and further alterations from seed 12 on, and joins, outlined epochs and lost manifests from seed 18 on.

| checker | seeds and options | result |
| --- | --- | --- |
| `history.py --nodes 6` | 16004 | Nothing broke in 14 faults, 3,531 writes and 7,335 answers. |
| `record/_record.py` | 16001 | Nothing broke in 3,145 writes and 5,592 answers. |
| `replicas/_lasting.py` | 16002; 16005 with `LEDGER=1` and `power,full,calls` | Both hold, over 550 commits. |
| `replicas/_storm.py` | 16003; 16010 with `BULK=1` | Both hold. |
| `replicas/_forgetting.py` | 16011 | It holds. |
| | 16006 | Not judged: it was given too many rounds, and came to a retention of 0 days. |
| `retention/_secrets.py` | 16008 with faults | None of 466 erased names was on a disk. |
| `caches/_estimates.py` | 16007 | None of 7,920 values missed its bound. |
| `caches/_moves.py` | 16009 | **Broke**: the false survivor. Four shorter runs of that seed held. |
| `history/_corrections.py` | 6; 4 with 1,500 copies | **Broke**, each once: the 409 after a restore. |
| | 3, 5, 12, 18, 21; 13 with 12,000 copies; 9 and 15 with faults | All hold. In all ten runs, 81,000 answers were right. |
| `history/_rivals.py` | 1; 2 with faults and 6,000 rows; 3 with expiry; 4 with both | All hold. A first run of each held too, but through a flaw of the script it retracted nothing. |
| `history/_replays.py` | 1 | All 5,491 replays were duplicates. |

Without a fault, the false survivor showed in 8 runs of 8 with twelve clients and two regions. It did not show with one client in three runs, or on three or six nodes in six runs. With paused replicas it showed in two runs of three. Four runs of drafts were not judged, through errors of their own. Two of the case of tracing held because they were started as controls by mistake.

These held in single scenes:

- Large updates whose `WHERE` reads the clock lost no row.
- A batch was retracted after 1,976 updates of single rows, and batches after an update of 4,000 batches or of 900,000 rows.
- Updated rows with NaN, −0, long texts and extreme dates went with their batches.
- A look back at an expired district stayed a 410 after a trim, and its view stayed right.
- Batches that were folded in part could be replayed and replaced after a restore, in four kinds of table.

No run judged a rolling upgrade, a secure cluster or the connectors. The new limits on unresolved corrections were only read.

## Leads

- With 250 deletions waiting, a transaction of 800 more was refused twice with `try again soon`. From reading, no erasure makes room for it for hours, since that takes 256.
- After a restore, any untraced update in a table may bar the retraction of every batch that has lost rows, whatever its times. From reading.
- A given-up batch gets a 404 for its retraction, though its updated rows may still count in another partition. From reading.
- A trimmed batch's weight goes by the width of its copy, which may differ between a log and a segment after `ADD COLUMN`. From reading.
- A batch from a clock that is years ahead keeps its other rows after the future row is corrected. From reading.
- `_record.py` again met nine slow 404s for retractions that may have taken effect.
