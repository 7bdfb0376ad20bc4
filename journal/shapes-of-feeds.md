# Feeds of other shapes, beside their entropy

**The problem.** The coding of copies had been measured on readings that come in order, with one time and no NULLs. Other feeds will be tried.
So the [example `shapes`](../crates/codec/examples/shapes.rs) got further ones, whose entropy follows from their generator.

| B a row in a delta | entropy | before | now |
| --- | --- | --- | --- |
| plain | 1.05 | 1.06 | 1.06 |
| a second measure that has passed through a 32-bit float | 1.67 | 4.32 | **1.71** |
| a measure that is NULL for seven meters in ten | 1.24 | 1.42 | **1.30** |
| a text status, which changes in one reading of 60 | 1.07 | 1.22 | 1.22 |
| a flag that follows that status | 1.05 | 1.13 | 1.13 |
| times that are up to 4 s late | 1.30 | 1.31 | 1.31 |
| meters in a new order each time | 2.24 | 2.42 | 2.42 |
| a topic in random order; with each meter's own moment | 3.5; 2.5 | 3.57; 2.95 | the same |

| B for one correction | entropy | now |
| --- | --- | --- |
| appended, at 0.2%; at 2% | 3.1 | 3.43; 3.34 |
| before the others, at 20% | 3.1 | 3.31 |
| beside its meter's new reading | 2.6 | 2.91 |
| with four more measures, one of them a register | | 5.80 |
| in a topic, with its time in ms | 5.6 | 5.84 |

A correction took 7 to 9 B before.

## Corrections

`7c508f85` knew only corrections that were appended to a batch with one time, at most 128 of them and 6% of its rows. It found them twice, once by their series and once by their times.
Now a row is an [exception](../crates/codec/src/delta/exceptions.rs) if its time lies far from the batch's. The others are coded as if they were alone, so no link, round, clock or register is misled.
An old time is a number of steps before the batch's, or on a grid such as whole half hours. The sixteen steps are those of clocks, and the coder learns which a feed uses.

Our first rule took no more exceptions than the copy had pairs of bytes for its times, so that a batch across two rounds would have none. But a copy packs a correction's time into little over a byte, and the rule hid them all: 7.2 B each.
Rows are now taken for another round only if they come in runs of one time.

## Floats and NULLs

The worst shape was a decimal that had been a float, as a data frame's `float32` is. As a double it is near no decimal, and travelled as its bits. A delta now tries that rounding too. Stored copies and blocks do not, since that would be a new format.
NULLs took a bit for each row. They are now coded by the series' last row and the row before.

## Left

A status becomes a label, so each change is a new series and two jumps. Modelling texts as measures would spare an eighth of such a feed.
A topic in which each meter keeps its moment could be coded by the series' last time, for a sixth less.

With the readings of the Swiss homes, whose entropy is not known, a plain row takes 0.85 B, and a correction 3.6. The float and the NULLs then add 0.70 and 0.26 B, as they add 0.65 and 0.23 above.

## A keyed topic misses its mark

`bench --scale small --variant kafka-corrected` should take 400 KB/s. These are single runs on a busy machine, and no answer was wrong.

| KB/s | all | copies | ledger | feed | queries | headers |
| --- | --- | --- | --- | --- | --- | --- |
| `kafka` on `f42ef69f`, with 6 h of history | 851 | 218 | 3 | 1 | 604 | 23 |
| `kafka-corrected`, with 6 h, in its second round; two runs | 471, 496 | 275, 287 | 14, 18 | 5, 7 | 141, 145 | 35, 39 |
| the same in its fourth round, without queries | 257 | 195 | 24 | 8 | | 29 |
| on twelve nodes in its second round, without queries | 191 | 171 | 3 | 1 | | 16 |
| with 48 h, on `5d674168` | 452 | 207 | 40 | 14 | 86 | 104 |

**The last run does not count.** Its history took 163 s to load, mostly in the resolver, and 93% of its queries were refused because the workers were behind. It had six cores, which builds shared. [The cause](guides-of-topics.md) was found later. Why a second round's copies are so much larger than a fourth's is not known.

The key ends the strays, and with them three quarters of the queries' bytes. The rest is placement. Four producers are too heavy for four of eight partitions, so the review deals each one's new keys to three to five.
Every batch then enters at a gateway and has as many parts. That makes three copies where a home sends two, which is 177 KB/s at their entropy. Each part's positions go through the ledger, and each district has a sample in every partition.
With those 177, queries of 140, headers of 35 and a ledger of 24 to 40, this placement's floor is 376 to 392. Copies are 10 to 17% above their entropy, so a steady run should take 400 to 425.

On twelve nodes each producer has one partition, and no parts. Keeping to that on 24 would meet the mark, and leave half of the workers without rows, so it was not done.

The feed [no longer has](../crates/ledger/src/feed.rs) a part's positions or its batch's digest, which no store keeps. By arithmetic that spares 7 to 12 KB/s here.
