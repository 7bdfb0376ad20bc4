# The changes since 717e9923, and errors planted in shortcuts

A model that wrote none of the code read the last commits before `717e9923` and all later ones, and tried the risky ones on running processes. The scripts of the trials are not kept.

## Found

| what | kind | state |
| --- | --- | --- |
| [Gaps of dates and wall-clock times are doubled outside UTC](../bugs/users/gaps-of-dates-are-doubled.md) | a wrong answer, older than `717e9923` | mended by the checker; nobody else has tried the fix |
| `interpolate` over dates, after `48d92f5d` | an error | the same |
| After any slow answer, `6616d45a` had a worker wait up to 1.4 s for a frozen gateway, against P46. | by reading | reverted |
| A product of stored sums has 12 places, also for finer values that are inserted later: 0.123456789 times 0.0000001234567 keeps five digits. | less precise than before, and documented | left |

**Missed.** The checker read the spare bits of `05c85bbf`, and passed them. They broke every delta from 16,384 series on, and `e7f3be30` takes them out.

## Planted errors

The journal already records caught errors for [directory runs](../directory-runs.md), [a read's older snapshot](../reads-before-the-entry.md), [proofs of ownership](../own-keys.md) and [patches](../patches.md). They were not planted again.
For the other shortcuts, 46 errors were planted in one build of `717e9923`, each behind its own value of a variable. Each test also passed on that build with no error chosen.

| shortcut | caught by the tests as they were | caught only by a new check | not caught |
| --- | --- | --- | --- |
| shipped marks | 5: a batch's marks dropped; the resolver keeps what it knew; a list taken despite an unheard snapshot, loss or erasure | 2: a list offered amid a failed step; one that hides its watermark | |
| corrections found ahead | 2: a later rival or a removal ignored | | 1 (a) |
| parts ahead | | 2: **a part that is committed but never copied; a part left out of the commit** | 1 (b) |
| compact commits, the filter of identities, pages from memory | 6, two in each | | |
| statuses in memory | 5: an expiry, a retraction, an erasure or a changed table ignored; one list for all snapshots | | |
| kept verdicts | 1: one for other keys, by a single seed of `medley` | 1: one for other times | |
| merged runs | 2: falling times; NULLs | 4: ties within a run, and between runs; a falling order; a key that spans two series | |
| values kept for a block's series | 1: another expression's | | |
| second aggregates | 3: groups counted twice; open groups regrouped; the filter dropped | | 1 (c) |
| fills | 7: the stamp off by one; a chain; the zone; old rows not unfilled; new rows not stamped; a fetch; a backup | 1: a transaction's own rows | |
| shared batches | 1: a row's origin overwritten | | |

"As they were" means the suites of that shortcut's crate or subject. The simulation and the histories were not run on the planted errors.

- (a) Rows found ahead are kept across a change of generation. By reading, a loss drops them anyway, and an expired row's mark changes no answer. That is not proven.
- (b) The parts' commits are not sorted by attempt. The story's small part has the first attempt in any case.
- (c) A fragment with two readers is regrouped. No query was found that shares a fragment without grouping sets, which are excluded before.

`keys::beats` passes with the routing ahead switched off, in 22 entries and 159 ms, where six runs with it took 20 to 22 and 143 to 161. So it shows no gain of that change.
It also failed once in 27 runs without a planted error, with 41 entries where it allows 25. That is not traced.

## Trials on `717e9923`

None lost a row, answered wrongly or leaked.

| what | result |
| --- | --- |
| Barriers: 49 kinds of view, 48 shapes of query and four expressions that fail on another's row, each against a table of the own rows. The views have joins of every kind, subqueries, windows, `DISTINCT ON`, set operations, `LIMIT`, recursion, `unnest`, lasting views and fills. | No leak. The first run stopped at a late view, which showed another's group by a mistake of the script, and lost its count. The rest gave 2,475 right answers. |
| 18 kinds with 400 meters, a materialized view, an admin's cached partials and forced shuffles | 1,726 right |
| 84 shapes whose outer query has the aliases and columns of the view's own text, or the planner's hidden names | No capture. It stopped likewise, and the rest gave 1,041 right. |
| The planner's reserved schemas | refused |
| 48 expressions in `SELECT` and `DELETE` on a cluster of two releases: `to_char` of numbers and times, `TIME` arithmetic, buckets | Each is refused until `finalize`, or all nodes agree. |
| Fills, in over a hundred statements: columns named like positions, swaps, dropped sources, superseded rows that do not fit, lasting views, erasure, `LIKE`, `UNDROP`, savepoints, rival transactions, zones | right, or refused |
| Second aggregates, windows and lookups against DuckDB, amid corrections, retractions, erasures and fills, with and without versions. Ten disks were emptied, each took shipped marks by its log, and then answered alone. | 324 right |
| An `UPDATE` of 16,400 batches that moves their times, among smaller ones, a fill and an erasure. 120 batches are retracted, also after a restore, with and without a retention. | 480 right |

A scalar subquery over a view with `LATERAL` is still refused, as [the last check](changes-since-becfa041.md) found.
The restore by workers and the keeping of earlier backups were only read.

## The later commits

Those through `1bc329cc` were read, but for their documents and journal.

| what | build | result |
| --- | --- | --- |
| 342 queries that fill gaps, against `717e9923`, which refuses 42 | `a4e05118`; then with the fix | 13 differed, and the six that were looked at were the error above; then none |
| Gaps over 13 kinds of `FROM` in two zones, against the same | with the fix | equal |
| 26 expressions over stored sums, in the table, its `LIKE` and a retyped copy | `a4e05118` | only the places differ |
| An editor's parts with 20 to 1,500 `cluster_by` values: pruning, looks back, replays, and a search of all folders after each erasure | `a4e05118`, also beside `bb7305f1` | holds |
| Large updates and resent days with 256 MiB, amid repeats, removals and emptied disks, against DuckDB. Whether they were marked wholesale was not observed. | `a4e05118` | 198 right |
| Added and retyped columns, retractions and replays at old and new gateways, through `finalize` and a restore, against a model | `bb7305f1` to `23203933`, two seeds | 460 steps hold |

**Only read:** the sorted pairs of a join after a window, a topic's guides and ticks, the rivals of `03008bd8`, the directory's pairs, the lending of priorities, the pacing of large batches, the borrowing of an empty disk, and conflicts behind a barrier.

## Tests that were changed

| test | verdict |
| --- | --- |
| `look_ups::until_told` | Stricter. It begins again only after the documented refusal, and fails if no try gets through. |
| the differential judge's twin; the default of `memory_bytes`; `shuffles::second_aggregate` | Stricter. |
| `rewrites`, `lost_rewrites` | Stricter: a real cluster of version 11 makes the successors, and the assertions on version 12 stay. |
| `first_claims`; `large_batches_get_their_turns…` | Both are new since `717e9923`, and were made harder so that they fail without their changes. The second's limit rose from 15 to 25 s, with a disk 15 times slower. |
| `transfers`, the directory's tests, `wholesale`, the codec's properties | As strict, with more cases. |
