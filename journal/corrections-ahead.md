# Corrections without an election, and before their commit

## The problem

At the full scale `corrected` did not count: the p99 of writes was 295 ms and that of dashboards 570 to 600, on 16.7 cores. A profile of the whole machine, cut by seconds and threads, showed two peaks and a plateau.

| when | what the profile had |
| --- | --- |
| each 20 s | The editor's 200,000 rows are committed at one snapshot. The 200 asked replicas then searched for 3.7 core-seconds, 18 µs a row, while every dashboard waited. |
| each minute | Q5 took 20 core-seconds at a low priority, and yet the dashboards' median rose from 110 to 510 ms. That of writes rose only to 200. |
| always | Resolvers took 1.53 cores, the folds of refreshes and rollups 1.42, and the rest of a refresh 0.9. No function had more than 0.12. |

## The roofline

A dashboard takes 160 ms at its p99, so 90 are left. The 17 idle cores do 1.5 core-seconds in that time, which is 7 µs for each of the editor's rows, their folds included.
A correction has about a dozen cache misses in different pages, and a read of the file's cache: 4 to 5 µs on this machine, whose 600 nodes leave nothing in the CPU's caches. So no tuning would leave any room, and the search had to leave the dashboards' path.

## What was built

| change | its line before |
| --- | --- |
| [The usual corrections](../crates/store/src/resolver/corrections/mod.rs) have no election. The new row is not read again, and the index of recent keys is asked once and not three times. | 0.25 cores |
| [An asked replica searches](../crates/store/src/resolver/foresight.rs) as a copy of corrections arrives, and the step takes its rows from that cache. | 2.6 core-seconds after each of the editor's commits |
| A kept row that had no mark before is subtracted without a look at its marks, unless some row has been revived. | 0.08 cores |
| A copy's ids are [compared](../crates/codec/src/points/integer_set.rs) sixteen at a time, for the resolver and for masks. | 0.11 cores, and 1.9 of Q5's first 13 cores |
| A filter under a mask moves ranges of rows, and later columns are picked from the tile. | 1.6 of those 13 |
| A copy with a mask is tested by whole columns, its times by their runs, and the mask comes last. | not measured apart |
| A scan stops indexing the log by a column if most batches have its value, and does not test short rows twice. | 1.1 of those 13 |
| A histogram's first values are sorted by counting. | 0.06 cores |

## Why a scan of low priority held up dashboards

A thread of low priority is off its core for most of the time, at any point of its work: twelve of them shared each idle core, in slices of 3 ms. A refresh waits for the slowest of 200 workers, so whatever a scan holds for a hundredth of its time is nearly always held somewhere.
A record of context switches on a slice showed the waits: 208 for the key dictionary's lock, 54 for the table of series, and 39 for a rollup's pages, which no refresh takes. A scan also brought the dictionary up to date, under a lock and at its own priority.

| option | verdict |
| --- | --- |
| Hold the locks for shorter stretches. | The share of the time stays, and so does the chance. Not built. |
| Yield the core after each tile. | The kernel charges a whole slice for a yield, so a busy machine would starve the scan further. Not built. |
| Copy on each write. | A table whose every batch has new keys would be copied for each. Not built. |
| [Wait as long as a copy takes, and then copy](../crates/host/src/unshare.rs). | Chosen. It costs at most twice the better of the two. |

The catch-up of the newest batches now has the priority of a refresh, whoever asks for it.

## The result

One run of each at the full scale. The second also has that round's changes to intake and to priorities, and other programs disturbed it.

| | before | after |
| --- | --- | --- |
| cores | 16.7 | 15.3 |
| p99 of writes | 295 ms | 222 ms |
| p99 of dashboards | 570 to 600 ms | 395 to 440 ms |
| the same, in the editor's seconds | 440 to 670 ms | 260 to 310 ms |
| the search after the editor's commit | 3.7 core-seconds | 0.6 |
| Q5 | 20 core-seconds | 15 |

**The run still does not count.** In Q5's seconds the dashboards' median is 390 ms. A slice of 90 nodes has no such stall. An overloaded one of 105, with about eight such queries, shows what scans still hold when they lose their core:

| the scan was in | who waited | for |
| --- | --- | --- |
| `LocalShard::select`, with the shard's state | the async thread, in `Store::expire` | 321 ms |
| `Superseded::marks_of` and `changed_batches` | the async thread, in `Folder::resolved` | 77 and 85 ms |
| `Budget::total_bytes`, which takes the books' lock | another scan | 79 ms |
| the allocator's arena | another thread | 47 ms |

The full scale has about six times the workers, so one such wait in each query is likely. That is an estimate: no switches have been recorded there.
The next step is to let scans read both states from shared copies, as they do the dictionary.
Such a record must be cut to the benchmark's own processes: one that moves to an unrecorded core seems to wait for seconds.

## Not built

- Packed pages of marks. A mark takes 48 bytes in the cache, and in a run of 20 minutes they pushed out the guides: the resolver's share grew from 6 to 11%.
- Patches on disk, and anything for the analysts' queries. On `keyed` they take 1.3 to 5.2 times the CPU of `collector`, and on `topic` 1.1 to 8.7 times that again.

## How it is checked

The store's model of keyed shards has tables with and without versions, and both take the short way. A further test puts a correction, a retraction, an erasure, a deletion, a new column or a loss between a copy and its commit.
