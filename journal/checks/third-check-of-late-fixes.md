# A third check of the late fixes

An independent check of the fixes to [floors](../floors.md) and to [batchwise rewrites](../rewriting-batch-by-batch.md). It ran builds of `4e6de9a2` and `ce4c0d7d`. The first lacks `0235ea88`, `ad351576` and `68fb8cb1`.

## What broke

Each showed in two runs of two on `ce4c0d7d`, and its control held.

| case | on `02dc40cf` |
| --- | --- |
| retention/restored-replacement-revives-a-row | holds |
| retention/resumed-load-revives-expired-rows | holds, but breaks if the table expires by batch |
| ledger/resent-replacement-revives-a-row | holds |
| ledger/resend-drops-an-unexpired-row | cannot be set up |

## What held

| what | runs |
| --- | --- |
| Random large updates, deletions, fills, new types and savepoints, compared row by row with PostgreSQL | 89 tables on the first build, 8 on the second |
| 39 unusual large statements, with times, zones, parameters, renames, subqueries and -0 | once on each; five are refused, and one differs by the documented `REAL` |
| Retractions among fills and new constraints in a keyed table, against a model | 50 and 213 tables |
| Late batches, replays, updates and deletions while the retention shrinks and grows, with nodes killed, paused and wiped; a table and two views against a model | three runs of 100 s with 134 changes and 57 faults; the one with six nodes ran on the second build |
| Random orders of replacement, replay, restore and restart around a floor | 63 of 65 on the second build; two met the first case above |
| Looks back past floors, compared with the earlier answers | 3,986 right and 2,914 refused on the second build |
| An update or a fill whose row expires, and whose retention grows, before the commit | four forms on the first build, all refused |
| Twelve producers beside a longer retention, then a search of the disks for the expired rows | eight rounds on the first build |
| Rounds of up to 400,000 keys with retractions and restarts (`9359c124`) | one and three tables; nothing showed which elections sorted |
| 3.5 million keys and 1,000 corrections on a full disk (`74e677d9`) | once on the second build |

## Other runs

- A file that has merely grown revives nothing, since `load` marks where it ended.
- On the first build, 38 of 66 random orders broke, all at a replacement, as was known.
- Three comparisons failed by taking a timestamp's zone for a difference, and were stopped. The check on the full disk compared a sum's text with a number; the sum was right.
- Two updates assigned a text to an integer column, which PostgreSQL refuses.

## Leads

- By reading, `21177512` has `load` leave out the late rows of a new file, if the table was restored or upgraded before its retention grew.
- `70a85278` and `3c7e27b1` were only read. `8c6eb4ab` was read, and ran only as part of the erasures above.
- No upgrade or cluster of both releases was tried, and no replaced test was judged.
