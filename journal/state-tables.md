# Views that outlive their rows

## The problem

A utility keeps readings for months and summaries for ten years. A materialized view was a cache of its table's rows ([summaries on disk](summaries-on-disk.md)), so it expired with them.
Once the rows are gone, the summary is the only copy. It then needs all that a batch has: three copies, repair, a place in partial answers, erasure, backups and a grace period.
And a row must pass from the table to the summary exactly once, whatever crashes, and whoever corrects it just then.

## The design

A view with a retention has a hidden, ordinary table: its *state table*. The view is the fold of the table's rows merged with the state table's rows.

1. When rows are due, a gateway asks every replica to fold them. Each writes the resulting batches to its own log, and returns their digests.
2. The gateway locks the expiring times, and has a shard folded again if its rows have changed meanwhile.
3. If a write quorum has made the same batches, one ledger entry counts them and expires the rows.

Until that entry the batches are uncommitted copies, so a crash leaves only garbage of a kind that is already collected. No state travels.
Repair, sealing, erasure, give-up and the parts of a backup needed no new logic, only to stop skipping hidden tables.

For the digests to agree, a fold may depend on nothing but the rows. Sums were [exact](exact-states.md) already. Groups leave in the order of their keys, and a replica that is short of memory makes several passes over ranges of keys.
Quantile and top-k states depend on the order of their input, so they are folded as exact histograms and reduced once.

## What was considered

None of these was built. Each fell to an argument.

| option | why not |
| --- | --- |
| make the rollup's pages durable | Each replica's pages differ, and nothing lists them. Repair, erasure, backups and partial answers would each need a second implementation. |
| one replica folds, and sends the states | Two copies of every state would travel, and bytes between nodes are the main number. |
| raise the table's limit first, so that the expiring rows stand still, and then fold | It stops late batches, but not retractions and deletions. A fold that fails would also leave rows that can be read and not corrected. |
| a floor in each state batch, below which queries ignore the table's rows | Every reader would have to know of it. One entry that does both needs no reader to. |
| one fragment over both shards | Caches, shuffles and partial answers all assume one table for each fragment. Two ordinary fragments get them for nothing. |
| merge only at the gateway | A year's report would move each meter's days. Filters on keys and coarser groupings are pushed into both fragments instead. |

## The stored format

Counts, sums, sums of squares and extremes of exact types are plain columns, so the series codec compresses them, and the scan's fast paths add them up. A view of those has no opaque bytes at all.
Any other state is a text: base64 of a version, the kind, the input's type and the wire form. Tables have no binary type. `stored-1.txt` pins one of each kind.

A distinct sketch hashes texts with a seed that is secret to its cluster. After a restore, old and new sketches would count each meter twice. Stored sketches therefore use a fixed seed,
at the price that someone who chooses the values can bias such a view's estimate. Since version 11, [each view has a seed of its own](bugs/known/lasting-sketch-has-a-fixed-hash.md).

The catalog keeps the view's first text and the table's declaration of that time. The layout is derived from those, so `ALTER TABLE` cannot change what a column means.

## What went wrong, in tests or on paper

- **Groups expired in halves.** A group's states lie in several batches, which expired at different times: 121 rows where 91 were right. State tables now expire by row, by the group's bucket.
- **A `DELETE` with a subquery ran until its timeout.** It looked its table up by name, found a view, took that for a rival's `ALTER`, and tried again.
- **An `UPDATE` could double a row**, if the old row was folded between its read and its commit. The ledger now refuses that commit.
- **A loss was forgotten when it expired**, though the view lacks those rows for good. The state table now inherits it.
- **A restore dropped rows that had grown too old since the backup.** It now sets the table's retention last.
- **A histogram tells -0 from 0, and a top-k does not.** The test that finishes stored parts against the whole found 27 for 42.
- **A row without a time** goes with its batch, also where rows expire by their own times. A fold by a range of times missed it, so the batches that go are now scanned whole.
- **A keyed `UPDATE` was confirmed and lost**, 115 times in 52,200, which the independent check found. It waited for the fold's lock, and then committed rows below the new watermark.
  The guard against doubling looked only at removals, and a keyed `UPDATE` has none. The simulation corrects by batches, so it could not have seen that.
- **A transaction did not see its own `TRUNCATE` of a view**, since the states were scanned without its overlay.

## 28 months

`tallyfold bench --months 28 --collectors 100 --readings-a-day 6 --set detailed_batches=1000`: 5,000 meters of a national partition's 750,000, on three nodes. Each of the 851 days was folded by itself, and all answers were right.
It is one run, on a machine with a load of 130 to 200, and profiling queries disturbed its third quarter. CPU is that of all nodes.

| months | 7 | 14 | 21 | 28 |
| --- | --- | --- | --- | --- |
| saving a row, µs of CPU | 15.7 | 19.0 | 18.7 | 17.8 |
| bytes that replicas fetched | 0 | 0 | 0 | 0 |
| a worker's disk, MB | 13.8 | 19.6 | 23.7 | 27.9 |
| a voter's ledger, MB | 3.7 | 7.0 | 9.9 | 3.7 |
| a meter's last year, ms of CPU | 41 | 63 | 64 | 46 |
| a meter's whole history, asked after that | 23 | 34 | 30 | 41 |
| a year by district and month | 55 | 81 | 74 | 83 |
| from killing all nodes to that report, s | 0.85 | 1.46 | 1.33 | 1.17 |

From the first whole year on, saving, the year's lookup, the report and the restart are flat. A meter's day with a count, a sum and a peak adds 3.9 bytes to a disk.
The ledger's figure is mostly its log, which rises until it is cut. Its index had 0.55 MB after 16 months.

A later run of that command, with `detailed_batches=30000` and at a load of 130 to 180, was right too. From 14 to 28 months saving went from 15.9 to 17.0 µs, the year's lookup took 90, 66 and 145 ms, the report 120, 124 and 186, and the restart 0.65, 0.67 and 1.02 s.
Replicas fetched about 200 B a day in two of the four quarters.

## At a partition's full width

24 days of 750,000 meters, with one reading each, showed two faults that the narrow run could not.

- **Cutting the retention had 15.7 million groups folded in one step**, which had not ended after eight minutes. Each pass scans all the rows, so the cost grows with the square of the groups.
  A step now ends with the first day that brings it to 2^19 rows, where it was 2^26.
- **The rollup was slower than its rows.** With 18 million cells, a lookup and `count(*)` each took 5 to 7 s while that fold ran, and about 1 s from rows before it. A rollup with over 65,536 cells is now used only if each stands for 16 rows, or 1,024 in a lookup.

Neither remedy has been timed, and those two numbers are estimates. That is the next thing to measure. A view whose single day does not fit in memory still pays for its passes, and should spill instead.

## Three flaws that an independent check left

*This is about work that was [never released](unreleased-work.md).*

- **A view whose query fails on a row stopped its table's expiry in silence.** The leader now remembers the refusal, and every gateway's `problems` names the view and what to do. The cluster stays `healthy`, which only says that the next disk may go.
  The leader's log had the whole error, which may quote the row. It now has only the kind.
- **A dropped view's column could be dropped**, and `UNDROP` then failed. Such a change is now refused until the view is purged.
- **Groups that were too old when they were folded stayed until the view's next step**, up to a day. Its limit had passed them, but a watermark rises only when there are rows below it. The fold's own entry now raises it.

The tests are `state_tables::expiry` and `a_dropped_view_comes_back_whole`, in the node's `queries`.
