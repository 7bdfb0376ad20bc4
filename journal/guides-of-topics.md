# A topic's blocks get guides that stay cached

**The problem.** With 48 hours of history, `bench --scale small --variant kafka-corrected` [refused most queries](shapes-of-feeds.md#a-keyed-topic-misses-its-mark). On six cores its history twice failed to load, with a 429.

Resolvers took half of all CPU, and 40% of that went into making [guides and maps of series](point-reads.md) again and again. By arithmetic a topic's guide took 7 MB for a million rows, since it kept each row's time, and the cache had 20 MB. The fullest node has 9.7 million rows.

**A wrong guess** was that a larger cache would do. With three times the memory the history loaded, but half of the queries failed. A block with more than four rows a series and tile had no guide at all, so each step decoded all its ticks and times for a few keys.

## What was built

| change | why |
| --- | --- |
| A guide keeps [times as offsets](../crates/codec/src/points/row_times.rs) from their ticks, in their own unit, up to 64 rows a series and tile. | Every block of a topic has one. |
| Guides and maps have a cache of their own, of 80 MB in 4 GiB. | The fullest node needs about 60. It leaves requests 2% less memory. |
| A guide that is missed again and again is made ever more seldom, and its block is scanned meanwhile. | A longer history outgrows any cache, and a guide costs several scans. |
| A search drops its finished keys. | Each copy in the log tested them all again, which was 7% of the resolver's time. |

Reading a series' ticks and offsets from the file would need no memory, but a point read in each of their codings. It was not built.

## Figures

One run each, on six cores of a busy machine. The second has that day's other changes too, and a bug by which deltas of large dictionaries failed. The changes were not timed apart. No answer was wrong.

| | before, with three times the memory | after |
| --- | --- | --- |
| queries that failed, of 12,000 | 6,097 | 30 |
| the dashboards' median, ms | 10,003 | 82 |
| their p99 | 17,000 to 20,000 | 870 to 4,000 |
| cores | 4.8 | 2.6 |
| of those, the resolvers | 2.2 | 0.16 |
| KB/s | 588 | 567, of which copies 210 and queries 286 |

**The run still does not count, and misses its mark of 400 KB/s.** The 30 were refused by a gateway that had too many queries. They were not traced. Scans had filled the cores for the 30 s before the measurement, so the rollup may have been behind still.
The queries' bytes are twice those of six hours, and were not traced either. A node with over 13 million rows of a topic is back to scanning its older blocks.
