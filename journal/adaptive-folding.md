# States or rows

A partial is meant to be smaller than its rows, and is not always. The sum, least, greatest, variance and median of one reading are
that reading four times over. With nearly a group for each row, such states took 2.6 times the bytes of the rows they were made from.

## The options

| rule | decides by | worst case, against the better of the two fixed ways |
| --- | --- | --- |
| always states | | 3.2 times |
| always rows | | 790 times |
| rows above 0.8 groups a row, as Trino and DataFusion have it | counts | 3.1 times |
| **encode some groups both ways** | bytes | 1.04 times, above 1 KB of noise |

The fixed ratio is there to save CPU, and does. For bytes it is blind. Rows begin to win at 0.1 groups a row or fewer for one mix of
aggregates, and never for a plain sum; no one ratio serves both. And one key with 35% of the rows pulls the ratio down to 0.65, so that
the whole tail of single rows is folded.

## What a worker does

It folds every row, and keeps the needed columns of a group's rows beside its states, up to a limit of rows for each group. Each time the
kept rows have doubled, it encodes about 4,000 of them both ways, from the largest groups downwards by halves, and lowers the limit to
where rows win. When rows never win it stops keeping them. At the end the whole reply is encoded with and without rows, and the smaller
is sent. The receiver folds the rows with the same compiled expressions. See [`passing.rs`](../crates/query/src/worker/aggregation_bypass.rs) and
[`tail.rs`](../crates/query/src/fold/tail.rs).

The first design found hot keys with a frequency sketch. But every key has a place in the table of groups anyway, or in a run on disk, so
four bytes there count its rows exactly. A sketch pays only for an engine that stops looking keys up, which would save CPU and cost bytes.

## The curve

`tallyfold bench --groups curve --seed 1`: 600,000 rows scattered over 3 partitions, of which 2 are on other nodes than the gateway's. KB
as the kernel counts them, less the idle cluster's, which leaves about 1 KB of noise. "Rows" are the needed columns in key order, in the same codec.

| aggregates | groups | states | rows | 0.8 | measured |
| --- | --- | --- | --- | --- | --- |
| sum | 1 | 0.6 | 450 | 1.0 | 0.7 |
| | 6,000 | 28 | 459 | 29 | 29 |
| | 60,000 | 211 | 494 | 211 | 213 |
| | 379,000 | 547 | 598 | 597 | 547 |
| | 592,000 | 821 | 826 | 826 | 826 |
| sum, min, max, variance, median | 600 | 186 | 450 | 187 | 188 |
| | 6,000 | 408 | 457 | 407 | 406 |
| | 24,000 | 741 | 474 | **743** | 475 |
| | 60,000 | 1,185 | 495 | **1,186** | 495 |
| | 174,000 | 1,677 | 535 | **1,678** | 536 |
| | 592,000 | 2,174 | 823 | 824 | 824 |
| | 388,000, one with 35% | 1,456 | 774 | **1,456** | 579 |
| count, sum, variance, distinct, median | 600 | 596 | 1,558 | 598 | 599 |
| | 24,000 | 1,702 | 1,582 | 1,703 | 1,581 |
| | 174,000 | 2,290 | 1,688 | **2,287** | 1,642 |
| | 592,000 | 2,389 | 1,928 | 1,932 | 1,933 |
| | 388,000, one with 35% | 1,610 | 1,881 | 1,612 | 1,310 |

With a hot key it beats both fixed ways, since each group goes its own way.

## Where it still misses

- Rows are tried only in key order. Columns that follow the order of arrival, such as a batch's one timestamp, may be smaller unsorted.
- States are always sent for what comes from a rollup, for the later waves of a standing question, and for open groups whose distinct
  values are tallied, since a later tally would count a passed value again.
- A merger in a tree passes on states, even if it was sent rows.
- It saves bytes and not CPU: a row that is passed is folded at both ends.
