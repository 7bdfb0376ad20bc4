# Checkers that excuse no wrong answer

**Problem.** A review of `bb7305f1` found three checkers that could pass beside a broken promise, and five checks that had become looser since `02dc40cf`.

## The three checkers

| checker | what it excused | now |
| --- | --- | --- |
| `cases/record/_judge.py` | It exited with 0 on three kinds of break that it called "known as", though their bugs were mended. One was any wrong cached answer about a keyed table's meter in a window, which is the main job's lookup. | Every break fails the run. |
| `historian/judge/retracing.py` | One write of unknown outcome exempted its table from the rule for refused looks back, which skipped two tables of three in seed 990009. | Such a write excuses only the refusals that its possible rows reach. |
| the same, `keys.py` and `lasting.py` beside it | A `DELETE` counted for every snapshot, time and district that its condition allowed, "since under faults nobody may be there to tell". That is the product's bug, written into the judge. | It counts for the rows that it took. |
| `keys.py` | Its model let the updated rows of a table without a key outlive their batch's retraction, so a right answer failed. It also passed any refused look back whose message spoke of an erasure. | An updated row stays its batch's. A refusal needs a removal after its snapshot. |

`cases/record/_main_job.py` is new. As first written it only printed the refused queries and the estimates that missed their bounds, and now it judges both.

## Planted errors

| command, after `tests/promises/run` | result on `bb7305f1` |
| --- | --- |
| `history.py --judge FILE --plant`, on a record of seed 990009 | Four new errors were caught, and **the earlier judge missed all four**: a `DELETE` in doubt bars any look back; one bars the snapshots before its rows; a keyed one bars all times; so does one amid faults, under a lasting view. |
| `cases/record/_judge.py FILE --plant`, on records of `_record.py 61017 120` and `32 110 kill tables=2` | A wrong cached lookup, a fetch without the rows that have expired since, and a session that loses a view's history were each caught at three places of three. An error for which a record has no place used to print "0 of 0", and now says so. |
| `keys.py --plant`, in four shapes | A watt hour too many and a row too many were caught. |
| `PLANT=1`, `cases/record/_main_job.py 2 90` | An error of 2 was caught in each of ten shapes of query. |

Unforged, that history has one break of P20 in 2,478 observations, which the earlier judge passed: during `slow`, a look back at a district was refused though no removal had taken a row of it. It was not traced, and looks like the widened gap.
Seed 990003 without faults has none, though the machine was so busy that 25 outcomes were unknown. `keys.py --shape no_key --seed 8` now gives 1,940 equal answers in 130 steps.

**What went wrong on the way.** That seed first died at step 78, in PostgreSQL: an automatic `ANALYZE` had deadlocked with the `TRUNCATE` of two tables. It is off for those now.
The first `--plant` passed without a key for a wrong reason. It updated PostgreSQL before the rows were there, so the model saw no update. The keyed shapes showed that.

**What is still loose.** A `TRUNCATE` excuses a refusal at any time of its table, and a `DELETE` any time between its first and last row. The judges of the fleet, of `_record.py` and of `keys.py` ask only for some removal since the snapshot, or for a message that names one.

## The five other checks

| check | verdict |
| --- | --- |
| `ledger/founded-under-slow-clocks` sets the time itself | It stays. [Two runs look alike to every node](bugs/ledger/founded-under-slow-clocks.md), and to expire on time in one is to expire two days early in the other. So the old demand contradicted the first half of P33. The case also demands now that the gap is named. |
| The simulation demands a wait where most voters come back empty | It stays. Such a majority may have confirmed anything, so to serve could lose a confirmed batch. Any answer during the wait fails the seed, and once the disks are back all the old demands hold. |
| It demands a wait where the only member that never voted is absent after a blackout | It stays, for the same reason: old disks look like whole ones, and only that member can tell. The refusal must name it and `accept-loss`, after which the cluster must serve with every row. This is a limit of P46, in guarantees.md. |
| It allows 500 ms without a leader | That wait only picks the victim of the next fault. No answer and no deadline of a client is judged by it. |
| In a storm, any gateway may send a default query away after 2 s | It is stricter than before. `02dc40cf` judged such a refusal only while a partition was dark, and passed every one in a storm. Now a query that names `wait` is never sent away, and no other in a fault's first 2 s. |
