# Questions about every meter: levels and stretches

**The problem.** Q5 took a tenth of ClickHouse's CPU, but two sums by meter with a `FILTER` on the local hour took six times ClickHouse's. A profile showed 67% in converting
time zones, for each of 141 million rows and not each of 72,000 ticks. Even `sum(kwh * 0.25)` took twenty times a plain sum. A tile is a matrix of series by ticks, and the fold forgot
that as soon as an expression read two columns.

## The options

| | why not, or why |
| --- | --- |
| The planner gives each subexpression a level | A column's level differs from block to block, so the planner cannot know it. |
| **The planner only takes an expression apart, and the scan finds the levels** | [Parts](../crates/sql/src/parts.rs) are the largest subexpressions that read fewer columns. It replaces the splitting that only lookups had. |
| **Stretches** | Within ticks in which every part of time is constant, keys, filters and factors depend on the series alone. So a group has whole runs, and totals serve. |
| **A product as a line** | `kwh * price` is a·x + b for each entry. The line is found by evaluating the expression itself, also at the ends of the zone map. If that fails, rows are taken one by one, so only a row that counts can fail. |
| **Search before decoding** | A last reading is looked up in the latest ticks, and a peak among plain integers. Only the rows that are found are spelled out. |

## The figures

CPU in ns a row, of all three nodes, at `each-meter --size 0.1`: 14 million rows. The machine's load was 100 to 190 on 32 cores. Cells are the median (and the worst) of three.
In the first two columns the old and the new binary took turns, and in the last three the engines did, in another sitting. The new binary has [other changes](many-groups-as-integers.md) too.
"Levels alone" is from an earlier sitting.

| | before | after | levels alone | mark | after, again | DuckDB | ClickHouse |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Q5 | 1.6 (1.9) | 2.1 (3.2) | | 0.7 | 2.0 (2.1) | 31 | 21 |
| stats | 3.0 (3.1) | 3.7 (4.2) | | 1.5 | 3.0 (3.2) | 135 | 40 |
| by meter, day and band | 47 (49) | 2.3 (2.6) | | 2 | 1.9 (2.4) | 30 | 25 |
| time of use | 100 (102) | 2.3 (2.8) | 2.5 | 1.5 | 2.4 (2.5) | 28 | 24 |
| the bill | 21 (24) | 6.1 (6.3) | 5.2 | 2 | 3.8 (4.8) | 82 | 87 |
| by meter and quarter hour | 27 (28) | 13 (14) | 20 | 3 | 10 (11) | 32 | 33 |
| last readings | 27 (27) | 3.6 (5.0) | 3.4 | 0.5 | 3.7 (4.1) | 12 | 20 |
| peaks | 12 (12) | 4.6 (5.1) | 4.5 | 1 | 3.8 (4.4) | 35 | 21 |
| steps by `lag` | 600 (844) | 207 (299) | | 15 | 154 (189) | 294 | 117 |
| gaps by `lag` | 328 (405) | 129 (165) | | 15 | 90 (93) | 235 | 105 |
| `SELECT *` | 512 (690) | 329 (359) | | 45 | 233 (269) | 119 | 1,079 |

The first eight take under a third of the better peer's CPU, but no mark is met in every run. The full size, at which a query's fixed costs would count a tenth as much, was not run.
Q5 and stats did not gain, and may have lost a quarter. Whether that is noise, these changes or others in the same binary was not found out.

## What went wrong

- The first version summed a column that is constant in a tile in one step. Two tests of busy replicas failed, since their slow query had become instant. Plain columns now go through
  their stored totals as before, and the tests are unchanged.
- The quarter hours hardly gained from levels. Their time was in numbering and sorting the groups.

## Local days from an hourly view

A view by UTC hours can serve a zone whose clock is a whole number of hours from UTC. The zone's name does not tell: Zurich's was not before 1894. So
[each bucket that is read is checked](../crates/query/src/local_clock.rs), and if one fails the query scans its rows.

## Not built

A peak from the stored maximum alone, and a scan that stops at the newest tile that has every meter. The marks of the last two rows need them.
