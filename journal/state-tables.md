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
at the price that someone who chooses the values can bias such a view's estimate.

The catalog keeps the view's first text and the table's declaration of that time. The layout is derived from those, so `ALTER TABLE` cannot change what a column means.

## What went wrong, in tests or on paper

- **Groups expired in halves.** A group's states lie in several batches, which expired at different times: 121 rows where 91 were right. State tables now expire by row, by the group's bucket.
- **A `DELETE` with a subquery ran until its timeout.** It looked its table up by name, found a view, took that for a rival's `ALTER`, and tried again.
- **An `UPDATE` could double a row**, if the old row was folded between its read and its commit. The ledger now refuses that commit.
- **A loss was forgotten when it expired**, though the view lacks those rows for good. The state table now inherits it.
- **A restore dropped rows that had grown too old since the backup.** It now sets the table's retention last.
- **A histogram tells -0 from 0, and a top-k does not.** The test that finishes stored parts against the whole found 27 for 42.
- **A row without a time** goes with its batch, also where rows expire by their own times. A fold by a range of times missed it, so the batches that go are now scanned whole.
