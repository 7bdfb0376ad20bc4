# Many groups

**The problem.** On the group-by questions of h2o's db-benchmark we took about 13 times as long as DuckDB. [A script](../crates/workload/README.md#beside-duckdb) now runs both, and
[the results](past-runs.md#group-by-beside-duckdb) are from it. A profile over time showed three causes. Six nodes have two partitions, and a fold of 100,000 groups
refused to fork, so two cores of eight worked. A row cost several dependent cache misses. And all that follows the scan ran on one core, with allocations for each group.

These are CPU milliseconds of all nodes, for 10 million rows. The machine was busy with compilers throughout, so runs differ by a fifth.

| | groups | before | now | KB moved, before | now |
| --- | --- | --- | --- | --- | --- |
| q2, two short texts | 10,000 | 281 | 181 | 22 | 21 |
| q3, a text, with a mean of doubles | 100,000 | 2,825 | 1,354 | 1,137 | 1,154 |
| q5, an integer, with three sums | 100,000 | 2,041 | 1,073 | 1,256 | 1,268 |
| q6, exact medians | 10,000 | 4,128 | 2,210 | 4,783 | 4,925 |
| q7, a text, with a range | 100,000 | 1,783 | 794 | 38 | 35 |
| q10, six keys | 10,000,000 | 71,972 | 26,713 | 54,709 | 52,687 |

## Keys

| option | |
| --- | --- |
| Arrow's row format, as before | It spells out a tile's dictionary for every row, and a look-up follows an offset and then calls `memcmp`. |
| One fixed-width word for each column | A key of six columns takes 96 bytes, and a dictionary is still of no use. Not built. |
| **Each column numbers its own values, and a key is a tuple of numbers** | Chosen: [`keys`](../crates/query/src/fold/keys/mod.rs). |

A word of a dictionary is then looked up once, a short text is one 128-bit word, integers that fill their range index an array, and keys of any types sort as packed ranks.
The price is a second table for a column that is nearly unique within a key of several.

## Rows

A sum of doubles kept its bins on the heap, which was a second miss for each row and an allocation for each group. It now keeps [191 bits in place](../crates/summary/src/exact/doubles.rs),
around its first value, and the bins only for what falls outside them. Totals are sent and finished as big integers, which dashu holds inline up to 128 bits. The bytes of a state mean what they did.
Loops over scattered groups prefetch, and a slice may be as long as its table, since each slice walks all the table's pages anew.

## Cores

A scan used to earn a core for each 8 million units of work, and none if its table outweighed the work so far. It now estimates the work that is left, and [forks](../crates/query/src/worker/scan/forks.rs) at once
if each core's share outweighs the table. A fork may hold 64 MiB. It writes its own runs when the fold spills, and it keeps its own candidates in a search for each key's first rows.
This spends CPU to save time, since each fork's table is built and merged.

The steps after the scan are single jobs. Rather than cut each into tasks, a job may [borrow](../crates/host/src/job.rs) whichever background cores are idle, which in a simulation is none.
A partial of 4,096 groups or more is coded in up to eight pieces, so that both ends can. The slices of a shuffle are merged outside the background's queue, and those that the gateway merges are no longer encoded for itself.

## Work that is no longer done

- Every fork and every slice tried [rows against states](adaptive-folding.md) for itself. A piece now shares the verdicts. Under narrowing, rows are not kept for groups of over 64.
- pco is skipped for a long column if a sample shrinks by less than 3%, and fits 64 bins to it and not 256.
- A fold gives up as soon as its groups are too many to send, and not when the pool is empty.
- Whether a key is private is asked once for each value of a column.
- JSON, CSV and PostgreSQL's rows no longer allocate for each text and integer.
- Decimals that fit 64 bits are added and multiplied without a check for each row. TPC-H's Q1 fell from 1,730 to 810 ms of CPU.

## Wrong guesses, and what failed

- **Huge pages.** jemalloc's `thp:always` saved a quarter of q3, q5 and q7, but would swell every idle node. So we gave each allocation of 2 MiB or more a mapping of its own, in huge pages (`7ca85d9`).
  That saved only 4 to 15% of their CPU, and queries whose tables keep growing spent 10 to 23% of theirs on zeroing pages. It was not worth an unsafe allocator.
- **q6 first seemed three times as fast as it was.** With `"cache": false` a worker still reused what it had folded for an earlier query's rounds. A first round now folds afresh.
- Asking about privacy by value at first lost the rule that a NULL key is never private. The tests of grouping sets caught it.

## Where it still misses

- **Nearly a group a row**, as in q10, takes nine times as long as in DuckDB. A row is hashed and sorted three times: into a run, into a slice, and at the merger. A shuffle that only sorted and merged would avoid that.
- Other shapes with millions of groups are as far off: the top ten of six million pairs, a million groups of ten rows, medians for 100,000 groups, and TPC-H's large orders took from 6 to over 10 times as long, on a busy machine.
- Exact distinct counts for mixed groups insert into a bitmap row by row, and take about five times as long.
- A scan takes half of a node's cores, so a table in one partition gets half the machine.
- One thread writes an answer as text.
