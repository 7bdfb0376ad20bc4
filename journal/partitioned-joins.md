# Joining 40 million customers

**The problem.** Every side of a [join](joins.md) was read through the gateway. With 40 million customers the billing recipe was refused as "two large tables", and the name of
one meter failed with a 413 after 21 seconds, since text was taken for 8 bytes.

## The options

| | why not, or why |
| --- | --- |
| Shuffle both tables by the key | It moves the readings, and loses their stored totals. Not built, so two large tables with repeated keys are still refused. |
| Give the gateway more memory | One node would still hold a whole side, at each change of it. |
| **Each partition fetches the rows of its own keys, from the workers that store them** | The side is still a lookup, so levels, caches and rollups work. No node holds all of it. |
| **Carry filters across the join** | One meter's name reads one customer. A key that every arm of an `OR` repeats counts as a key. Only [conditions that cannot fail](../crates/sql/src/joins/implied.rs) are carried. |

A [share](../crates/query/src/worker/stored_sides.rs) is read through an ordinary cursor, so another replica goes on where one failed.

## The first trial at full size failed

All tests had more readings than customers. With 40 million customers and 4.7 million readings, the larger table stayed and the readings became the side. They have many rows for a key,
so the join fell back to the gateway, and the bill timed out after 100 seconds. Sizes cannot tell which table has one row for each key. Now a table with a time column stays if the other has none,
and if that guess proves wrong the query is planned again by size.

Single runs after that, on six nodes of 1.5 GiB just after their restart, with a load of 190 on 32 cores:

| | CPU s | elapsed s | KB moved | mark |
| --- | --- | --- | --- | --- |
| the bill of 400,000 meters, at first | 3.7 | 13 | 2,076 | it runs |
| the same answer from a table of only their 400,000 customers | 1.2 | 6.1 | 2,028 | |
| one meter with its name | 1.0 to 1.2 | 2 to 4.9 | 17 to 37 | 50 ms |
| sum by plan, and then cached | 1.6, 0.004 | 4.5, 0.04 | 65, 1 | |
| the same after one new customer | 1.4 to 1.9 | 2.8 to 4.8 | 51 to 70 | 100 ms |

## Limits

- The side must have no retention, and one row for each key.
- A change to the side has each share fetched whole again. Extending a share by the new batches, as rollups are, is not built.
- One meter's name still scans all the customers, and decodes their texts: 120 million rows in three passes. No tile is skipped by its ids.
