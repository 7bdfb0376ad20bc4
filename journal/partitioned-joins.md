# Joining 40 million customers

**The problem.** Every side of a [join](joins.md) was read through the gateway. With 40 million customers the billing recipe was refused as "two large tables", and the name of
one meter failed with a 413 after 21 seconds, since text was taken for 8 bytes.

## The options

| | why not, or why |
| --- | --- |
| Shuffle both tables by the key | It moves the readings, and loses their stored totals. Not built. |
| Give the gateway more memory | One node would still hold a whole side, at each change of it. |
| **Each partition fetches the rows of its own keys, from the workers that store them** | The side is still a lookup, so levels, caches and rollups work. No node holds all of it. |
| **Carry filters across the join** | One meter's name reads one customer. A key that every arm of an `OR` repeats counts as a key. Only [conditions that cannot fail](../crates/sql/src/joins/implied.rs) are carried. |

A [share](../crates/query/src/tree/side_share.rs) is read through an ordinary cursor, so another replica goes on where one failed.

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

## A share follows its side

One new customer made a new version of the side, and each partition fetched its share whole again. Now a worker asks the changed partitions for the rows that have begun or ceased to count, by the same signed delta that caches subtract.
It does not send its keys, which for 400,000 meters are a megabyte, but gets all the changed rows and keeps its own. If none is its own, the old share is only given the new name. Otherwise it is built again from memory. Past 256 KB of changes it is fetched anew.

## Two large tables

A shuffle of both tables would need a join operator on the mergers, and lose the totals. Instead the plan is cut into passes by a hash of the first key: a union of up to 32 partitioned joins, which run in turn. Only the smaller table moves, each row to the partitions that have its key, and the bytes are counted.
The price is that each pass reads the keys of both tables again.

## Measured

`tests/promises/benchmarks/large-joins.py`: 40 million customers, 4.8 million readings, six nodes. These are elapsed times of single runs at a load of 125 to 200 on 32 cores, while the customers were still being compacted, so only the bytes are steady.

| | at first | with the delta, two runs | with the two changes below |
| --- | --- | --- | --- |
| after a new customer | 2,800 to 4,800 ms; 51 to 70 KB | 109 and 108 ms; 0.3 KB | 347 ms |
| after a change to a customer that has readings | | 1,394 and 1,477 ms; 0.4 KB | 2,244 ms |
| one meter with its name | 2,000 to 4,900 ms | 1,392 and 1,348 ms | 395 ms |
| sum by plan, at first | 4,500 ms | 5,865 and 7,491 ms | 1,867 ms |
| readings with as many forecasts | refused | 5,066 and 8,745 ms; 1.2 MB | 12,196 ms |

The first column is from the earlier trial, with other data. I guessed that one meter was slow because no tile is skipped by its ids. The profile showed zstd: a batch that is not yet in a tile had its texts unpacked only to learn their size.
Such a batch is now first searched for the named key. And 13% of the first query was the search of a Roaring bitmap for each customer, which a plain bitmap now mostly spares.

## Limits

- One of the two tables must have one row for each key. Many to many is refused.
- Each partition names its keys to every partition of the side, so those bytes grow with the square of the partitions.
- A change to one of a partition's own customers rebuilds its whole share, and any change refolds the readings.
