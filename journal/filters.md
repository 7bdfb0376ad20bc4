# Who applies a filter

**The problem.** At the full scale Q5 missed its limit of 2 s: on one machine narrowly, and on 101 small ones with a p99 of 3.8 s. Its CPU hardly depended on how many rows
passed: 18 core-seconds for 6M of 1.5 billion, and 33 for 265M. So most of the work went into rows that nobody wanted. The store left out the meters of other tariffs, but
only as a hint. For each row of the right tariff it then spelled out the tariff, the district and the time, and widened the kWh to 128 bits, so that the query could test it all again.

## Options

| | |
| --- | --- |
| Keep, for each tariff and hour, a histogram of kWh and each meter's largest reading. | It would answer Q5 at any threshold with no scan, and hardly any other question. Not built. |
| Order a page's rows by tariff. | A copy must come back in its own order, which would cost bytes on disk; and only one column gains. Not built. |
| Link-time optimisation. | 185 core-seconds for 197 below, in one run. Left off. |
| **Let the store apply the whole filter, exactly.** | Chosen. |

Each conjunct is a [condition](../crates/codec/src/scan/condition.rs). One on the roster is decided once for a block, one on text once for each word, and a comparison of
integers, dates, times or decimals with a constant on the 64-bit values, or on their runs. Any other is evaluated on the rows that are left, in the order written. A column that only the filter
looks at is never put into Arrow's form, and one that the result needs only for the rows that pass. A shortcut that meets an error is passed over, so `x <> 0 AND 1 / x > 2` still guards.

The same 1.49 billion rows on 600 nodes, at rest, with the builds restarted in turn on the same folders. Each figure is the CPU of all nodes for eight Q5s. Counts and sums agreed.

| | core-seconds, three runs each | ns a row |
| --- | --- | --- |
| before (`9ff5e9c`) | 197, 192, 195 | 16 |
| after | 135, 132, 162 | 11 to 14 |

The code got simpler too. The query's own filter, with its special case for short words, is gone, and the edge of a window is one more condition.

**The price.** A wrong condition was harmless, and now gives a wrong answer. Property tests hold each shortcut to the plain evaluation, on copies and on blocks.

**What is left** is flat: finding where binned values lie 10%, reading and copying bytes 12%, narrowing by the roster 7%, looking meters up 4%.

## A lock that low priority made dear

A wave took the lexicon's write lock for every new batch, though nearly all bring no new meter. A scan of low priority that lost its core while reading there held the wave up until it
had one again. We found that by reading, and did not measure it alone. The values are now written only when some are new.
