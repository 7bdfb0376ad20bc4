# The fifth check of typing and the store

This independent check read the changes to typing, to the resolver's sweep, to sums over large batches, to point queries in writes and to `readmit`, and tried them on real processes of a debug build. Release 0.6 (`f9352a16`) and PostgreSQL were the references. It found eight faults in SQL and none in the store.

## What ran

- **Statements.** PostgreSQL, release 0.6 and the new build each answered 445 statements in Zurich's zone. These covered `ANY` and `ALL` over lists, arrays and subqueries, lists of rows, `OVERLAPS`, `ONLY`, named arguments, nested `coalesce` and `nullif`, `REAL`, tiny numbers, two zones and parameters. The forms of `ANY`, `ALL`, `OVERLAPS` and `ONLY` gave no wrong value, except with a `REAL` or a tiny number. One nested `nullif` now gives NULL where PostgreSQL divides by zero, which does no harm.
- **An upgrade.** Release 0.6 made checks, plain and materialized views and waiting `DELETE`s from twelve conditions, and some views with a retention. They were read with one of three nodes upgraded, and after `finalize`. No waiting `DELETE` changed its rows.
- **A mixed cluster.** One new gateway beside five nodes of 0.6 made queries, `DELETE`s, checks and views from twelve conditions. Queries and `DELETE`s were right or waited for `finalize`, both releases agreed on the rows that remained, and the erasures ended.
- **The sweep.** Two random histories of a keyed table ran on three nodes, with repeated keys, retractions, deletions, erasures within two seconds, and kills of one node or all. One had versions and a materialized view, and the other a retention of 15 seconds. All 970 checks equalled a recomputation.
- **Large sums.** One batch of 2.6 million rows was summed by eleven measures in three groupings and by a view, also over an added default and after a restart. All sums were right, though they pass 64 bits.
- **Point queries in writes.** Nine forms of `DELETE`, `MERGE`, `UPDATE` and `ON CONFLICT` ran after many lookups, at two levels of isolation, while a lower or a higher version arrived before the commit. No lower version came back, and each higher one gave 40001.
- **`readmit`.** Three keyed tables on six nodes had a key with a time and versions, a key without a time, and a key of text and a date. Erased keys were saved anew by their own and by other producers while the old files waited, and two nodes were killed two seconds after the order. Each key then counted once at every gateway, and lookups and views agreed with scans, also after further corrections.

## What was found

Each has a case that holds without its trigger.

| bug | class | in release 0.6 |
| --- | --- | --- |
| `earlier-workers-fold-a-view-their-own-way` | lost data | It needs both releases. |
| `tiny-numeric-makes-doubles-of-its-neighbours` | wrong answer, and a `DELETE` takes another row | No. |
| `real-in-a-list-misses-a-plain-number` | wrong answer | No. |
| `real-is-rounded-in-some-comparisons-only` | wrong answer | Yes. |
| `compared-records-strand-a-lasting-view` | broken promise | No. |
| `new-check-bars-batches-at-earlier-nodes` | broken promise | It needs both releases. |
| `product-of-stored-sums-refuses-good-rows` | broken promise | No. |
| `upgrade-refuses-a-view-with-two-zones` | broken promise | No. |

Four of them have one root. A check or a view is stored as text, and each node types it by its own release, so every change to typing also changes what is stored. The last two follow from refusals that were chosen on purpose, whose reach into checks and stored views had not been recorded.

## The changed tests

**`time.slt` is as strict as before.** Its former query demanded a value for two conversions of a `TIMESTAMP` column that is not PostgreSQL's. The same value is now demanded of the cast column, the bare column must be refused in two forms, and a new query demands that a round trip through one zone is still answered.

**`random/scalar.rs` is a little less strict.** It had to avoid the new refusal, but it now casts every column among the leaves of `$T`. So a bare column of times no longer meets `date_trunc`, `date_bin`, `to_char`, a comparison or a single `AT TIME ZONE` in that grammar, though that is what users write. The values are compared as strictly as before. It would be as strict if the bare leaves came back, and only the operand of a conversion were cast.

## Leads

- The journal says that a `DOUBLE PRECISION` column from before version 11 counts as a `REAL`. Comparing it with a `float4` parameter would then round it, which 0.6 did not. No folder of that age was tried.
- A view with a retention that holds a product of stored sums, or a text that the old workers refuse, may stop its table's expiry.
- A `REAL` column takes values such as 1e-60, on which a comparison with a `REAL` now fails. A waiting `DELETE` might meet one in a superseded row.
- A check with deeply nested calls, or with an untyped start beside `TIME`s in `OVERLAPS`, may keep a node of 0.6 planning at each batch.
- A release going back after such definitions was not tried, nor were backups of them.
- The sweep was not tried with pinned queries, `readmit` not with a retention or before `finalize`, and large sums not on a keyed table.
