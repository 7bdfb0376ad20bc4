# Ad hoc scans beside dashboards, and marks in a long run

## The problem

At the full scale `corrected` counted in one run of three. In a further run of `717e9923` the second of each Q5 had a median for dashboards of 149 and 230 ms, against 105 in the others. The editor's seconds reached 250 and 256 ms for one tick, which is too few queries to fail a p99.
[Corrections-ahead](corrections-ahead.md) has the likeliest cause: a scan in the idle class loses its core while it holds a lock.

## The locks

A scan shares about twenty locks with refreshes and batches: the shard's state, the superseded list, four caches, the log's verdicts, open files, budgets, dictionaries and rollups.

| option | verdict |
| --- | --- |
| Let scans read each from a shared copy, as the dictionary is. | The shard's state and the list change at every tick, and scans write the caches. Each new lock would bring the fault back. Not built. |
| Leave the idle class around each lock. | Two system calls for each of about ten locks a batch, or some core-seconds a query, by arithmetic. Not built. |
| Futexes with priority inheritance. | Linux lends only real-time priorities by them. |
| Let only so many of a machine's workers scan at once. | Processes would share state, and a frozen one would keep its place. Not built. |
| **[A waiter lends its priority](../crates/host/src/lock.rs) to its process's steps after a millisecond.** | Chosen. It costs nothing unless a lock is contended, and needs no record of the holder. |

The allocator's locks cannot lend, so threads of low priority have two arenas of their own. A thread still takes another arena's lock to free what that arena gave, and the kernel's lock on the memory map lends nothing either.

A slice of 60 nodes on six cores, with eight Q5, recorded whom scans woke. Waiters lent their priority 13 times or more, mostly for the superseded list. Scans woke a live thread from the allocator's lock at least 7 times before, and 3 times after.
Its latencies settle nothing, since compilers loaded the rest of the machine: Q2's p99 was 510 and 372 ms before, and 2,269 and 341 after. In the bad run writes were three times as slow too, whether or not a Q5 ran.

**Not measured:** the full scale, where alone the stall shows. A second suspect remains there. Linux stops searching for a free core once all are nearly fully used, and counts idle-class threads as use.

## What Q5 costs

It took 14.8 core-seconds after 90 s at the full scale. No function had more than 3% of that.

| share | where |
| --- | --- |
| 22% | masks, half in copies of the log and half in segments |
| 17% | reading and opening copies and tiles |
| 33% | filters, half in copies |
| 19% | the fold, a third of it to number meters for the distinct count |

A copy of 2,000 rows takes about 70 µs. A young block has some 14 rows a series in several tiles, and each tile decodes lengths, presence and bounds for all the block's series.

| change | its line before; after, in CPU ms of four slices each |
| --- | --- |
| A tile's bounds are decoded once, and a packed column has 5 to 9 bytes a series where it had 24 to 32. | 120 to 180; 70 to 80 |
| Presence is checked without a branch for each series, and runs become counts directly. | 210 to 300; 160 to 170 |
| A copy's constant time is tested without an expression, and a small dictionary's truths by a shift. | 100 to 160; 90 |
| A scan reads only the marks that are new since its last, and each batch's once. | 170 to 200; 130 to 210 |
| A tile with conditions on rows is not patched, since no total is used. | 2% of the scan; not measured apart |

The slices had two partitions at fifteen times their rate for 45 s, and the first three changes were in only two of the later runs. All their scans took 4.6 to 5.7 core-seconds before, and 4.9 to 5.4 after. **So the gain, about 6% by the lines above, is within the noise.**

In three more pairs on a machine with a load of 190, Q5's median was 1,336, 3,977 and 521 ms before, and 1,821, 929 and 313 after. Q2's p99 was 1,251, 10,034 and 1,697 before, and 5,007, 2,943 and 705 after. Only the last pair was calm.

## The editor's second

Nothing was changed for it. After its commit the resolvers and the refreshes each take 7 cores for a tenth of a second, and no function stands out.

## Twenty minutes

Q5's window then has 2.9 billion rows. In a slice that reached that state, one Q5 took 2.4 to 3.4 times the CPU that it took at 150 s. By extrapolation that is 60 core-seconds or more at the full scale, and the 17 idle cores have 34 within its limit. **So Q5 will most likely miss 2 s in such a run,** and tuning a flat profile will not mend that.
It needs longer runs of each series in young segments, and a cheaper form of the log. Merging at four segments would come only in the twentieth minute.

| drift | change |
| --- | --- |
| Pages of marks seem to have driven out the guides after about 18 minutes: making guides then took 11% of the resolver, where it had taken 4 to 5% around a flush. | Pages have a cache of their own, of a quarter of the masks' budget. That holds 25 minutes of marks. Packing them was not built, since every read would unpack. |
| A step spilled half the recent marks, for 25 to 45 ms of CPU and two syncs a page, while dashboards waited. With 200 shards one would do so each second. | The fullest page is written just after a step, once three quarters of that memory are taken. |

Neither has run for 20 minutes. The accelerated slice cannot show them either: its editor's parts are too large to be kept in memory, and most of its corrections take the long way.
