# An independent check of the retried writes

It read 79d753d5, cfb5d92d and 153eacdc, and ran real processes of 78350ce3 for about a quarter of an hour, on four cores of a busy machine. Some of the runs that held used a debug build. Each find repeats on a release build.

## Finds

All four are new in 153eacdc. Each case holds with `CONTROL=1`, on the code before that commit and on release 0.6.

| case | class | what happens |
| --- | --- | --- |
| redone-upsert-reads-its-own-stale-table | lost data | An upsert of new keys has a subquery on its own table in `SET`. It is redone all the same, and overwrites a rival's confirmed row. |
| serializable-upsert-mixes-two-snapshots | wrong answer | Under `SERIALIZABLE`, a redo sees a rival's key beside the former state of another table, and commits. |
| one-cut-link-ends-live-sessions | broken promise | One cut link between two gateways ends a session that saves rows each second, with its temporary table. |
| starved-write-holds-back-erasure | broken promise | A write that loses every try to a rival keeps its hold until its timeout, which may be a day. |

## What held

| check | size |
| --- | --- |
| Upserts with `RETURNING`, replayed by snapshot in a model, beside batches, retractions, `DELETE` and `UPDATE`. Runs added versions, `ALTER`, erasure, kills and pauses, or a node of 0.6. | 5 runs of 20 to 40 s, 421 upserts of 4,000 or 150,000 keys |
| `UPDATE`, `MERGE` and upserts take effect once if confirmed and never if refused, with right counts. They went over HTTP and in five forms of the PostgreSQL protocol, with timeouts from 20 ms. One run was beside 0.6. | 3,094 statements |
| An upsert with a rival before its commit gives the same rows as before the change. | 560 combinations of table, statement and rival |
| Upserts that read their own table through views, joins and subqueries, where keys exist | 14 forms on both ports |
| `DELETE` and `TRUNCATE` in a transaction beside replacements, also once those are erased | 126 combinations |
| Transactions with DDL and savepoints while others have all of the buffers | 121 of 40 statements each |
| `ON COMMIT DELETE ROWS` leaves no row. | 23 sequences, with and without a key |
| A lone `Parse` refuses no statement that would run. | about 70 statements |
| A gateway returns from a pause of 48 s. Its sessions' statements on temporary names fail, and none reaches a permanent table of that name. Another gateway's session keeps its table. | 7 sessions |
| A dead gateway's mark shows in no listing that was tried, nor in a backup. | 1 run |
| A hold ends with a cancel, and with the death of its gateway. | 1 run each |
| Nine clients update four rows beside three streams of replacements. None starves, and the sums are right. | 2 runs of 12 s |

A first run of the model differed in one row. The model could not then order two batches of one snapshot, which is the likely cause. With batches sent one at a time, no run differed.
The run beside 0.6 gave 40001 to some lone writes that the other runs repeated. The record does not say which node gave them.

## The simulation's workload

This is by reading; the simulation was not run. Every third sweep is now an upsert, and the judge, the faults and the seeds are unchanged.
All 1,100 keys exist and none is deleted, so the upsert must do just what the `UPDATE` does, and on a real cluster it did. Each sweep is judged as strictly as before.
A seed has a third fewer sweeps by `UPDATE`, and its schedule differs from the third sweep on. As before, a sweep may fail, so an upsert that always failed would pass.
The upsert meets no new key and has no subquery, and its rows look too few to be spilled. It cannot show the first two finds.

## Leads

- Under `SERIALIZABLE`, a key that a redo passes over seems not to be checked again before the commit.
- Before version 13, a hold covers all tables, so one starved write would stop all expiry during an upgrade.
- A search for silent sessions that takes over 5 s resets every count, so long round trips might keep a dead gateway's tables.
- Not run: tokens with limits or few rights, a spill on a full disk, advisory locks and serial numbers during an outage, a change of leader under a hold, and `cluster finalize` under a hold.
