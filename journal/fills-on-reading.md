# Fills on reading

## Problem

`ADD COLUMN … DEFAULT` and a new type [wrote every batch anew](rewriting-batch-by-batch.md). That took time in proportion to the table, failed with 40001 on a table that was being fed,
mixed the batches beyond 16,384, and left no record by which a given-up batch could get its values when it was sent again.

## Options

Something must tell the rows from before a fill from later rows that have NULL, and something must compute the value. Only the last row of each table was built.

| what tells an older row | verdict |
| --- | --- |
| How many columns its batch has | Compaction pads a block's batches to one width. |
| Its batch's snapshot, offered by scans | Every source of rows would have to offer it: blocks, the WAL, fetches, a transaction's own rows and the predicates of deletions. A restore and a resent part get new snapshots. |
| A hidden flag for each fill | It works, but a table with thirty migrations hashes thirty more columns in every row, and chains of fills nest. |
| One hidden number, the stamp | Chosen. It is an ordinary column with a default, so digests, replays, deltas, shipping, repair and erasure are as they were. |

| where the value is computed | verdict |
| --- | --- |
| In the block's reader | Totals, zone maps, patches, point reads and key dictionaries would each need to know. |
| At the worker, by two fragments for the spans before and after | Each path that takes a column by its position could miss it, and no worker knows a transaction's own `ALTER TABLE`. |
| In the planner, as a `CASE` on the stamp | Chosen. A stamp is nearly always constant in a tile, and a widening is affine, so sums still come from totals. |

## How it works

- A fill is SQL over positions, with the time and the zone of its statement. It is typed by that clock, and put into a plan after the query has been typed. Typing twice would apply the reader's zone.
- A write's queries see filled values. Its old rows are unfilled again, since rows are removed and traced by their stored values. Its new rows are stamped.
- A default and a widening read no row. Other fills are tried on all rows by one query. A superseded row that fails bars retractions, as a broken constraint does, and is fetched with NULL there.
- A backup has the filled values, since others read its files and the old column must leave it. So a restore adds those columns before the first batch.
- A given-up batch is saved again as it was first read, and so gets the fills. The ledger takes only the reading whose digest it has kept.
- `USING random()` is refused. Nested `CASE`s double the cost of compiling, so a chain of fills is one `CASE`, of at most 8,192 nodes.

## Numbers

Milliseconds of CPU on one node of a busy machine, for a keyed table of readings. The two were run in turn, three times. The rewrite is a release build, and the fill the slower build of the tests.

| statement | rewrite, 20,000 rows | fill | rewrite, 960,000 rows | fill |
| --- | --- | --- | --- | --- |
| `ADD q INT DEFAULT 5` | 70, 40, 50 | 10, 10, 10 | 1,160, 1,040, 910 | 0, 10, 20 |
| a wider decimal | 80, 70, 70 | 10, 10, 10 | 2,830, 2,880, 2,330 | 10, 10, 0 |
| a narrower one, which is checked | 90, 80, 70 | 40, 40, 20 | 3,500, 3,380, 3,080 | 140, 200, 140 |

Reading pays for it. These are the means of ten uncached queries over 1.9 million rows, in the tests' build, and were measured once.

| query | before | rows from before the widening | rows from after it |
| --- | --- | --- | --- |
| `sum(kwh)` by district | 35 | 41 | 42 |
| `max` and `var_pop` | 10 | 13 | 10 |
| `count(*) WHERE kwh > 9.9` | 33 | 59 | 70 |

A table without fills is planned and stored as before.

## What is left

- A filter on a filled column is not decided by zone maps or the key index, and its distinct count uses no key dictionary. Nothing retires a fill once its last older row has gone.
- A give-up can bring back a superseded row on which a fill fails. Queries of that column then fail until a batch supersedes the row, or its key is deleted.
- Tables that version 11 has rewritten keep their successors, whose identities are in sealed manifests, digests of epochs and backups. So the code that reads them stays. The code that writes them was deleted too soon, and [came back](bugs/lineage/alter-waits-for-finalize.md) for upgrades.
