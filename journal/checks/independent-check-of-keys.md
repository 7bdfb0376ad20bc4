# An independent check of keys

Primary keys, writes through SQL, subtracting caches, routed lookups, a new coding and new joins came at once. Features have [failed in pairs](independent-check-of-pairs.md) before,
so somebody who wrote none of them tried them against the older ones, from outside. The binary was that of `55972725`, on 32 cores at a load of 100 to 450.

**No answer here was wrong.** One kind of statement lost rows in silence, and three things failed that should have worked.

## Findings

| what | how it showed | state |
| --- | --- | --- |
| [SQL drops rows that are beyond the retention](../bugs/txn/writes-drop-expired-rows-silently.md) | `UPDATE 2`, and one row is gone | mended |
| [A join fetches the whole side if keys have few rows](../bugs/query/join-with-few-rows-for-a-key.md) | a 413 with a false reason | open |
| [A `COMMIT` can starve on a table without a key](../bugs/txn/racing-writes-lose-nothing.md) | see below | open |
| [A fetch fails at the moment when an erasure begins](../bugs/txn/fetch-fails-as-an-erasure-begins.md) | a retryable 503 on a healthy cluster, so that `verify` exits with 1: 4 of 8,700 fetches with an erasure every few seconds, and none of 15,400 at `87e54af2` | mended |

## All the cases

360 of 366 held. Five are the known ones of `open-bugs.txt`, and no case was outdated.

The sixth is `txn/racing-writes-lose-nothing`. It was run four more times to find the cause, and three of the five runs ended with a timeout.
In the two that were traced, a `COMMIT` had waited for 30 s while six transactions updated different rows of the table without a key. Their 72 commits took 85 and 130 s when they did finish, and 8 to 13 s with a key.
The cause is from reading: the lock has no queue, and each loser first checks every rival's deletion by a query. So load exposes it, but it is the product's. It was not tried on a quiet machine, and the case is unchanged.

## What was run

[`keys.py`](../../tests/promises/keys.py) is new. It mixes batches, retractions, replays, statements and transactions with views, renames, `UNDROP`, restarts, lost disks, growth, erasures, restores and `verify`.
A plain model says which rows count, and PostgreSQL gives the answers. The other scripts were not kept.

| what | size | result |
| --- | --- | --- |
| `keys.py`, seeds 1 to 11: seven kinds of key and none, 2 to 4 partitions; from seed 9 meters change their collectors | 2,188 steps, 31,948 comparisons | one differs: the fetch above, in seed 2 |
| `differ.py`, seed 4301, four minutes | 4,541 statements answered | all agree |
| Lookups in 29 shapes, with constants and prepared, across renames, a change of zone and tables made anew | 4,197 | all agree with PostgreSQL, or both refuse |
| Jittered, sparse, shuffled and extreme series in Arrow, with and without a key, across restarts | twice 1.8 million rows, 194 queries | all agree with DuckDB, but for large joins that are refused |
| Two thirds of 1.28 million keys superseded twice on nodes of 256 MiB; exports while replicas are killed; an `UPDATE` of 285,000 rows and a `DELETE` of 853,000 | | right |
| Values that only superseded or deleted rows have, then revived or looked back at | 220 lookups, groups, windows and joins | right |
| Partitioned joins while the side is updated, deleted from and retracted | 64 | right or refused; the second finding |
| Local days from an hourly view, in 13 zones | 260 | right; Havana in November 2026 differs with PostgreSQL's older zone rules, as it did before |
| Seven writes in a transaction against eleven rivals | 77 pairs | no update is lost |
| Extreme values of each type as a key and as a version; DDL and writes in one transaction; `COPY`; `load` | | as PostgreSQL, or as documented |
| Retention made shorter and longer, then a restore; partial answers, and writes while a partition is away | | the first finding |
| Erasure of old versions, changed keys and updated rows, by a search of all files | 8 values | none is left |
| Seven tokens against 60 statements on both protocols; the limits on time, bytes and expiry; cancelling | | no right is exceeded |
| A folder of `febcaf38`, then lookups, `UPDATE`, and a copy into a keyed table | | right |

Smaller things: `LIKE … INCLUDING ALL`, `WHEN NOT MATCHED BY SOURCE` and a subquery in `VALUES` are refused. A partitioned join by an expression or by columns of different types fetches the whole side too.
A join by `IS NOT DISTINCT FROM` of 1.2 million and 380,000 rows did not end in two minutes.

Two of the checker's own scripts failed at first: one wrote times that `febcaf38` does not read, and one had tables of sizes for which no partitioned join is planned.

## After the fixes

| binary | what | result |
| --- | --- | --- |
| `4124adc5` | the case of the dropped rows; `keys.py`, seeds 12 and 13; `differ.py`, seed 4302 | it holds; 7,630 comparisons and 5,909 statements agree |
| `4124adc5` | the 25 cases of `query` and `scan` | all hold but the open join |
| `4124adc5` | the racing writes, at a load of 70 | it holds, and the 72 commits take 30 s without a key and 5 s with one |
| `c8ac5a23` | the case of the fetch, twice, which had shown the bug at its one try before | it holds |
| `c8ac5a23` | `keys.py`, seed 14; the 77 pairs of writes | 1,427 comparisons agree; the same outcomes |

The other cases were not run again. This check missed an update that overwrote a batch of its own snapshot, which the history check found: `keys.py` does one thing at a time.

## The changed tests

| test | verdict |
| --- | --- |
| `a_gateway_that_dies_with_a_lock…` | Stricter about the lock: it is surely held, a batch waits too, and the wait has a lower bound. The old test failed its own check. But no gateway is killed within a real commit any more, so that is left to the history check. |
| `bench --greedy` leaves out the threads `upkeep` | As strict about queries. Only a chore that belongs to no request runs there, and a query's one chore, the merge of a shuffle, always belongs to one. Compaction that never rests would now pass. |
| `FITS` asks for `rows_scanned` of 0 | As strict. Five queries, a bare `count(*)` among them, scanned 24,000 rows without a view, and those that fit one then scanned none. |
| The differential fuzzer replaces a disowned table at the end | As strict: it only lets the closing queries be asked. |
| The differential fuzzer has keyed tables | Each table without a key is judged as before. But two thirds of the packed tables now have a key, and their partial answers are not judged. Under a retention, their answers may match any recent watermark, and are not compared bit by bit with their uncached twins. |
| The simulation's keyed seeds run the tailers under the plot `Forgetting` | As strict: the plot asks for their table, and they only add checks. Older seeds have their old plots and pace. |
| The history check has keyed tables | It only adds clients and checks. |
| The ledger's budget: a p99 of 160 ms in place of 130, and 85 KB/s in place of 120 | Not as strict: it is looser in time and stricter in bytes. It is no fault test, and records the longer beat, a trade that its commit names. The limit of 250 ms for a whole write stands, with 30 ms less to spare. |

No other check was taken out of the simulation, the fault run or the cases.

## Not checked

Kafka into a keyed table, S3, `--max-concurrent` and priorities, the console, giving up parts of batches, more than four partitions, and any timing. Nothing here had a fault strike during a write, or a batch race with the commit of its key: that is the [history check's](independent-check.md).

## The simulation on the merged code

On cd546ad3, seed 4500005 passes, and so do 150 seeds from 4,700,000 and 100 keyed seeds from 9,100,000. Two longer runs from the same seeds were cut off before their totals.
The keyed one had reported one failure by then: **seed 9100156 fails**, with "the data is not on three disks". Every promise was kept in it, and all three replicas agree: they scan 8 rows, where the ledger counts 45.
The audit expects those numbers to be equal if nothing was ever removed, and in this seed nothing was. By reading, the audit is wrong there, since a scan leaves out superseded rows.
It now counts the superseded rows too. With that, on 7237ef64, the seed passes, and so do 500 seeds from 4,800,000. The next 500 were cut off before their totals.
