# HAVING, LIMIT, exact percentiles and huge sets

The hundred meters that used the most are 0.7 KB of answer, drawn from 400,000 groups. A median is
eight bytes, drawn from every value. A plain merge moves all the groups and all the values.

## The sieve

`HAVING` and `ORDER BY … LIMIT` travel in the fragment, as a promise that no other group is needed.
Whoever holds all of a group applies it: a worker to its private groups, a merger to its slice, the
gateway to the rest. The keys settle ties, so every tree keeps the same groups. If it reads nothing
but keys, it is applied to parts of groups too, since the first keys of all are among the first of
any partition that has them.

A standing top-100 cannot be patched: a group enters it when *another* falls, with no row of its own.

| option | why not |
| --- | --- |
| Send the groups that changed, unsifted | Right for `HAVING` only, and as large as the new batches. |
| Send the difference between two tops | The worker must know what was last sent, and any replica may take over a wave. |
| **A changed partition sends its whole top again** | Chosen. It keeps no more state than its memo. A wave of a top-5 is under 300 B. |

The price: a standing `HAVING` that passes many groups sends them all on each wave. A sifted answer
serves no other question. So a question by time bucket (and `cluster_by`) stands without its sieve,
and can slide and be shared as before.

## Thresholds

TPUT takes its threshold from partial sums, which are lower bounds only if no value is negative.
Here the best candidates are fetched whole, by the ordinary merge, and the threshold is an exact
value that has passed the `HAVING`. Scores are then used for nothing but upper bounds, so they can be
doubles rounded up to eight bits, with NULL and NaN as infinities. Each partition has its own floor, and
all are lowered in proportion, so a small partition does not use up a large one's share.

Six partitions, each holding all of 8,000 keys; payload bytes. `n` is lognormal by key and sometimes
negative, and `x` is noise around 0.

| first 20 by | rounds | full merge |
| --- | --- | --- |
| `sum(n) DESC` | 3,511 | 36,551 |
| `sum(n)` | 3,388 | 36,551 |
| `avg(n) DESC` | 5,263 | 36,563 |
| `max(n) DESC`, with a variance beside it | 2,154 | 59,001 |
| `min(x)` | 2,382 | 44,732 |
| (all that pass `HAVING sum(n) > 25000`) | 3,655 | 36,575 |
| `count(*) DESC`, all tied: given up | 4,617 | 3,759 |
| `sum(x) DESC`: given up | 74,825 | 72,069 |
| the same, first 200: given up | 88,797 | 72,072 |
| `sum(n) DESC`, first 4,000: not tried | 36,758 | 36,554 |

So a failed try cost up to 23% more. How far to lower the floors, as a share of the threshold (the
first guess was 0.7):

| | 0.3 | 0.5 | 0.7 | **0.85** | 0.95 |
| --- | --- | --- | --- | --- | --- |
| `HAVING sum(n) > 25000` | 37,138 | 6,696 | 4,428 | 3,655 | 3,901 |
| first 20 by `sum(n)` | 6,834 | 5,497 | 4,153 | 3,388 | 3,249 |

## Narrowing

Each partition samples one value from every √n. The squares of the blocks then add up to the group's
rows, so the gateway knows the samples' error without being told, and two rounds move O(√n). In the
second, all that lies between two brackets is collapsed into one weighted value. The result is still
a histogram, so the tree merges it and finishes it with no code of its own; the gateway only checks
that each rank fell inside a bracket. If one did not, the next brackets cannot miss.

120,000 doubles that all differ, each batch with a range of its own:

| | rounds | full merge |
| --- | --- | --- |
| one median | 4,168 | 253,499 |
| and a 99th percentile | 6,063 | 253,532 |
| 10 groups | 13,650 | 274,237 |
| 100 groups | 52,445 | 294,787 |
| 2,000 groups, of 10 values in each partition: not tried | 320,556 | 320,328 |
| a few distinct integers: not tried | 529 | 322 |

## Sets

Sorted ids travel as gaps. Three sets of 10,000 ids in a million took 30,864 B with their requests,
and their entropy is 30,375. If a set is too large for a slice, the value becomes a further key of a
shuffle and each merger counts its own range. That moved 70,164 B, since no partition is local to
every merger and each slice has its own calls, but no node held a whole set.

## The benchmark

First askings at the small scale, seed 1, counted by the kernel; every answer was right. The mark
for scattered is half of ClickHouse's tuned bytes.

| | packed | roaming | scattered | mark for scattered |
| --- | --- | --- | --- | --- |
| Q1 | 1.1 KB | 88 B | 198 KB | 325 KB |
| Q1h | 11.3 KB | 50.4 KB | 1.27 MB | 1.7 MB |
| Q2 | 6.0 KB | 26.4 KB | 307 KB | 1.05 MB |
| Q3 | 41.8 KB | 99.5 KB | 11.0 MB | 21.5 MB |
| Q4 | 21.6 KB | 17.3 KB | 109 KB | 155 KB |
| Q5 | 11.6 KB | 6.8 KB | 263 KB | 800 KB |
| Q6 | 8.7 KB | 36.6 KB | 112 KB | 22.5 MB |
| Q7 | 386 KB | 413 KB | 21.6 MB | 30.5 MB |
| Q8 | 2.6 KB | 7.7 KB | 4.5 MB | 9.5 MB |

Only Q6 owes its figures to this work. Its scattered figure is with the floors at 0.7.

## Questions about a web log

Thirty-three questions of the kind that ClickBench asks went to 10M rows of page views on 24 nodes, with long tails of pages, users and phrases in every partition. The exact ones agreed with DuckDB. Most tops
took about 5 KB, and four stood out. Payload of a first asking, one run each:

| | before | now | why |
| --- | --- | --- | --- |
| the ten pages with the most users, estimated | 59,053 KB | **612** | An estimate had no bound, so every page's sketch was sent. |
| the same for ten of 5,000 regions | 8,617 | **683** | |
| the ten pages with the most views | 3,888 | **80** | The rounds took 8 KB. The rest was [a census](locality.md) that was then given up. |
| large sites by a mean (`HAVING count(*) > 100000`) | 128 | **3.3** | The rounds went after the highest means, which the `HAVING` ruled out. |

- A union has no more values than its parts together, so the sum of the parts' estimates, and 8.5% more, bounds the whole's. It fails only if an estimate errs by twice its bound.
- A first census now begins with one value in 64 from up to 16 partitions. It began with all the values of two, and a long tail needs more than two to show.
- Rounds over distinct counts fetch whole sets, and at every asking. A dashboard that used to stand would have been far worse off with them. So a question keeps
  [an account](../crates/query/src/gateway/rounds/mod.rs) of what its rounds move beyond what waves would, and stands once that would have paid for a full merge.

Still dear: exact counts of 62-bit user ids (19 MB, or 41 MB by day), a histogram of views a user (20 MB), and a top ten among keys that all occur once (82 MB).

## Can the tests fail?

Six faults were put in on purpose, and each failed a test: a tie ruled out; a negative floor; NULL,
and then NaN, scored as any other value; a missed bracket taken for a hit; an old top left in place.

## Misses

- With 1% of meters roaming, Q6 is over the 25 KB that it keeps when none does. The strays are too
  few for rounds, and are all sent.
- Bounds cannot prune ties, noise, the *least* sums of positive values, or keys that are each in one
  partition without a directory to prove it. Nor can they where many partitions have only NULLs for a
  group and NULL sorts first, as it does under a bare `DESC`.
- A ranking by an expression, a variance, a percentile, an estimated quantile or text is merged in full.
- Rounds need each partition's groups in memory, and thresholds need them to fit a memo. Beyond that
  the groups are shuffled: sifted at the mergers, but all moved.
- A question whose rounds take under 32 KB does not stand. Asked again it reads only new batches, but moves as
  much as before. One that is found too small for rounds has paid one round trip for the survey.
- Sets are split by value only among fewer than 65,536 groups. One huge set among more must fit a node.
- Nothing here was measured beyond eight partitions.
