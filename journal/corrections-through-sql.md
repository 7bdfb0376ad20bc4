# `UPDATE`, `MERGE` and `ON CONFLICT`

**The problem.** A reading could be corrected only by a `DELETE` and an `INSERT`, in that order, with no look at the table in between.
A list of keys became a chain of `OR`s, which was refused at 5,000 keys, and two transactions that changed different customers conflicted.

Times are from three nodes on a machine with three times more work than cores, so the CPU is the better guide. `tests/promises/benchmarks/corrections.py` and `cases/txn/hundred-thousand-keys.py` give them.

## One mechanism

A [query finds the rows](../crates/sql/src/write/mod.rs) and computes their new values, and one commit removes and adds. So joins, subqueries, sandboxes and limits come from the query engine as they are.

| choice | options | why |
| --- | --- | --- |
| A `MERGE` | One outer join with a `CASE` for each column; **a query for each `WHEN`** | An outer join that keeps the source brings the whole table to the gateway. And names in `WHEN NOT MATCHED` must not see the table, which in one query they would. |
| A row without a key | Its position in a batch; **its values** | Positions change with erasure, and scans do not give them. Equal rows meet the same conditions, so a statement finds all of them or none. Only a join needs to know how many there are, and asks just when it has found a row twice. |
| What the ledger keeps | **Up to 4,096 rows whole; else the `WHERE`; else the tested columns** | Whole rows conflict least, and have exact times. The `WHERE` has no size. On a keyed table it is kept only if it reads just the key, since it must be true of all versions or of none. |

Only the chosen options were built: the others fail by reasoning, not by a number.

## Lists of rows

A [set](../crates/sql/src/row_set.rs) is sorted, goes through the column codec, and is tested by hash. A regular grid would encode to almost nothing and still take some 50 bytes a key at each worker, so it is padded to half a byte a key.
A written list is planned by its distinct constants only: 100,000 keys have 4,000 meters and 96 times.

| 100,000 of 384,000 rows, one run | without a key | with one |
| --- | --- | --- |
| `DELETE … IN (SELECT …)` | 0.23 s | 0.52 s |
| `UPDATE … FROM` | 0.49 s | 0.44 s |
| `MERGE` | 0.63 s | 1.7 s |
| `DELETE … IN (` 4 MB of text `)` | 9 and 17 s, of which 2.5 s are CPU | 37 s |

**The written list is the slow one.** Its text is parsed twice, and four times on a keyed table, since queries pass between planner and gateway as text. Sandboxes also yield to other work. Folding the list while it is still tokens would mend that.

## No lost update

The ledger sees no rows, so it cannot tell whether two writes meet.

| option | why not |
| --- | --- |
| Each batch's commit carries its keys | It would multiply the bytes of the main job. |
| Order a write as of the snapshot that it read | Nothing is overwritten, but an `UPDATE` can be confirmed and never show, and two `INSERT`s of one key both succeed. |
| Check the rows again, and commit if the table is unchanged since | A steady stream of batches starves it. |
| **The same, under a short [lock](../crates/ledger/src/rules/locks.rs) if the table is busy** | Chosen. A lock names times and 16-bit buckets of keys, so a correction of yesterday holds no live batch up. |

A keyed table is checked by value: a key that has the same row again is as good as read again. **That would be wrong without a key.** After a rival's `SET n = n` the same row lies in a later batch, which our removal does not reach, and the row would be doubled.
So there the rows that match both removals are counted.

Two guesses were wrong.

- *A lone statement that loses can back off and try again.* Beside three transactions that retried at once it timed out after 30 s. It now takes the lock before it reads again, and six clients on one counter all get through, beside three producers that never pause.
- *Batches get their turn if no lock is given for eight entries after one was turned away.* Locks take the express lane and batches the beat, so eight entries can pass in a few milliseconds. This was not seen to fail. Gateways now hold back for a tick by their own clocks.

The price: where batches without a pause have the very times of a hot key, it takes about four commits a second.

| one row, one run | without a key | with one |
| --- | --- | --- |
| `INSERT` | 15 ms; 8 of CPU | 18; 10 |
| `UPDATE` | 45; 24 | 32; 19 |
| `ON CONFLICT DO UPDATE` | | 35; 21 |

Without a key each `UPDATE` leaves a removal, which every scan tries until the erasure. After 72 of them, among some thousands of one-row batches, 72 more transactions took 67 s, and on a fresh table 5 s. A table that is updated often needs a key.

## A prepared `INSERT` is planned once

Each row of an `executemany` took a round of the ledger and a sandbox. Now a transaction keeps the plans of its last one-row `INSERT`s, and a text that [differs only in its literals](../crates/sql/src/insert/repeated.rs) goes through the same casts in the node.
Going by the text serves drivers that fill their parameters in themselves, too.

| 10,000 rows, for each, in alternating runs | ms | ms of CPU |
| --- | --- | --- |
| before | 1.76, 1.90, 1.41 | 0.86, 0.85, 0.75 |
| after | 0.30, 0.18, 0.13 | 0.081, 0.084, 0.069 |

In a keyed table each row still asks whether its key is taken, and takes 1.0 ms of CPU.

## How it was checked

[Generated statements](../tests/promises/cases/txn/generated-writes-match-postgresql.py) go to PostgreSQL 15 too, and tags, SQLSTATEs, returned rows and tables must agree. [Racing clients](../tests/promises/cases/txn/racing-writes-lose-nothing.py) count, and insert the same keys.
