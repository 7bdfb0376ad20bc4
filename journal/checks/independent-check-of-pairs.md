# An independent check of new features against old ones

Decimal means, session zones, first matches, recursion, compound statements, a new loader and a migration came at once, after identifiers had been renamed by script.
Somebody who wrote none of it tried each against the older features on running clusters, beside PostgreSQL 15 and the release `febcaf38`. The machine's load was 60 to 140 on 32 cores.

## What broke

| found on | break | found by | outcome |
| --- | --- | --- | --- |
| `e5906c52` | [The session's zone was ignored](../bugs/sql/zone-ignored-where-a-date-meets-an-instant.md) in `IN (SELECT …)`, `USING`, set operations and recursive terms. | by hand, and `differ.py --zone` | mended in `c57f89b0` |
| `e5906c52` | [A first match with an `OFFSET` doubled rows](../bugs/sql/first-match-with-an-offset-doubles-rows.md) if its sort key had ties. | `differ.py`, on each of three seeds; the statement written by hand had no ties | already mended in `02bf98b3` |
| `e5906c52` | [A table of rounded means held doubles](../bugs/sql/table-of-rounded-means-holds-doubles.md). | by hand | refused since `c57f89b0`; a bare mean stays a double |
| `e5906c52` | Outside UTC, `CREATE TABLE AS` stored local midnights as instants, so other sessions read the day before. | by hand | refused since `c57f89b0` |
| `e5906c52` | `verify` never ended on a recursion that only a `LIMIT` ends. It had 3.5 GB after two minutes. | by hand | refused since `c57f89b0` |
| the loader of `a3d98942` | `--zone UTC+2` was west of Greenwich and `--zone +02:00` east, both with exit code 0. | by hand | refused since `c57f89b0` |

These were seen and left:

- A stored view with `time_bucket('7 days', …)` takes the new buckets at the upgrade or a restore, since views are kept as text. A pending `DELETE` keeps the old ones, as it must.
- A time constant in a prepared statement follows a later `SET TIME ZONE`. PostgreSQL keeps the zone in which it was prepared.
- `load --create` makes a `BIGINT` of addresses such as `192.168.100.200`, if all have that shape and the file has decimal commas.
- `load --create` takes the first line of a file of nothing but text for its header. It takes a narrow table above a wider one with other names for titles. It prints which line it took.
- `load` refuses Excel's first line `sep=;` and names the flag. A file that is parted by spaces and has quotes is called empty.

## The runs

| binary | run | result |
| --- | --- | --- |
| `e5906c52` | all 354 cases | 349 hold. Four are the open bugs of that commit. One was outdated, see below. |
| `e5906c52` | 12 cases of the known bugs, as they were before anybody mended them | all hold |
| `d8c44dd7` | the four such cases of `load` | all hold |
| `e5906c52` | `differ.py --seed 710136`, 240 s | 9,426 agree, 2 differ: the `OFFSET` |
| `e5906c52` | `--seed 810136 --zone Australia/Lord_Howe`, 240 s | 9,283 agree, 4 differ: the `OFFSET` and the zone |
| `be762897` | `--seed 930417 --zone America/Santiago`, 180 s | 7,014 agree, 2 differ: the `OFFSET` |
| a debug build with `02bf98b3` | `--seed 551903`, 120 s | 1,346 agree, none differs |
| `d8c44dd7` | `--seed 264871`, 240 s | 8,885 agree, none differs |
| a debug build with the fixes | seed 810136 again, 240 s | 2,528 agree, none differs; it got only a quarter as far |
| `e5906c52` | 180 statements in three sessions of different zones: caches, prepared statements, parameters, views, `COPY` | three of the breaks. A read after a `DELETE` in one transaction is refused, as documented, which spoilt the later comparisons. |
| `e5906c52` | 128 statements: first matches, recursion, decimals and compound statements against views, `ALTER` and `verify` | the endless `verify`, and the doubles again |
| `be762897`, and a debug build as old | 75 statements, twice | void in part: both lacked `02bf98b3` |
| a debug build with `02bf98b3` | the same: savepoints, cursors, series, arrays, `DELETE` in a zone | only the zone's break |
| a debug build with the fixes | those and 27 more | no wrong answer; a bare mean still made a column of doubles |
| `febcaf38`, then `e5906c52` | 27 pending `DELETE`s with buckets, roots and zones, and 31 views, through the upgrade and a restore | no row changes; views change only by `time_bucket`, and one of `exp(-1200.0)` overflows |
| `febcaf38`, then `be762897` | 84 such tables and views, some made in Kathmandu's zone, through renames, a kill, the erasure, a backup and a restore | all equal |
| `febcaf38`, then `be762897` | 584 spellings of a time; a limited and a revoked token, a session and `as_of` | all 392 that were saved are duplicates afterwards, and 524 are now taken; the rest is as before |
| `febcaf38` beside `be762897` | about 1,000 names and types: JSON of the routes, metrics, 45 settings, `bench --json` and flags (both of `e5906c52`), manifests, system tables, 57 expressions | none is gone; only `time_bucket` of a date has another type. The first try died of a mistake in the script. |
| `be762897` | 17 statements with the new SQL, under two tokens that are limited to tables | nothing leaks |
| `febcaf38`, then the new loader | 19 sets of files, loaded again, grown, and with other flags | no row counts twice; `febcaf38` had refused two of them |
| the new loader | 41 files as programs save them, and 24 loads with zones, folders and changing headers | right or refused, but for what is listed above |
| `d8c44dd7` | the first 261 cases, stopped for a newer build | 256 hold. Three are open bugs, and two are the new cases, before their fix. |
| `e026fff2` | all 363 cases | 358 hold. The other five are the open bugs. |
| `e026fff2` | the 16 cases of the known bugs, as they were | all hold |
| `e026fff2` | the 84 tables and views, the names and types but for `bench` and the flags, and the 19 and 41 loads, again | as before; `verify` refuses the endless recursion |

Not compared were the JSON of partial answers, of lost batches and of `bench --faults`, and the metrics of `tallyfold kafka`. `time_bucket` was not held against TimescaleDB.

## The outdated case

`history/move-made-yet-refused` could not be judged in the full run, nor in one of three runs on `be762897`. It held three times of three on `febcaf38`.
It pauses one of three workers and kills the leader. Workers are now promoted to voters, so the leader may be a second replica, and then no batch can be saved.
Its cluster, which `history/batch-saved-yet-refused` shares, now lies in one site, and asserts who votes. The demands are the same. Both cases are still broken on `516628f`, and hold on `febcaf38` and `be762897`.

## A demand that was dropped

`sql/table-of-rounded-means-holds-doubles` at first also demanded that a table of bare means holds decimals, and stayed broken after the fix: a stored mean of 2.5 is cast to 2, and in PostgreSQL to 3.
A bare mean is meant to keep its type, a double. So the manual lists that difference, and the case now stores `avg(kwh) + 0`. It is weaker by just that.
