# Which rows of a keyed table count

## The problem

A reading that was sent again counted twice, and the view that mended that moved 7,200 times the bytes. With a primary key, at most one row may count for each key at every
snapshot. A commit must stay an append, stored rows never change, and three replicas must agree without talking, through compaction, erasure, repair and restarts.

A `DELETE` had the same trouble from the other side: every scan tried its predicate on every row, until the erasure some hours later.

## What was built

Each replica keeps a list of *marks*: this batch's row with this key does not count from one snapshot until another. A scan turns marks and deletions into one mask for each tile.
A resolver follows the shard and makes the marks. The modules `superseded` and `resolver` of the store say how.

| choice | taken | left, and why |
| --- | --- | --- |
| what a mark names | the batch and the key's value | A position in a file, as in a deletion vector, is a sixth of the size. But it must be translated by every flush, merge, repair and shipment, from a file that may be damaged. A row's place in its batch changes at an erasure, and finding it in a tile costs a pass over the tile. |
| when rivals are found | when a batch arrives | Merging at each read needs no list, but caches need the old row once in any case, and late batches (5% of all rows) would stay suspects for ever. |
| what a mark remembers | the snapshot of one row that outranks it | All versions of each key would make a reading that is sent a thousand times cost a million. With one rival, a new row meets only the row that counts, and a retraction finds its marks without the retracted rows, which may be erased by then. |
| a key twice in one batch | a hash of the winner's values | Tiles do not keep the order in which rows were sent. |
| the list on disk | pages, with recent marks in the manifest | Corrections strike all of history, so writing the dirty pages would write all of them. |
| a deletion's rows | a bitmap for each tile, made by the first scan and cached | A lasting list would have to be erased in its turn. The cached one goes by the file's contents, so compaction needs no hook. |
| totals of a tile with holes | the stored ones, less the values of the holes | Minima and maxima are computed from rows. So is everything if over a quarter of the tile is masked. |

### A `DELETE` is resolved at the gateway

A `DELETE` matches the rows that count and removes all versions of their keys. The first plan had each replica work that out. It cannot: once an erasure has taken the winner,
or a replica has fetched the winner's batch already trimmed, nothing shows that the older version, which does not match, must go too. Erasing the losers first does not help either.
A retracted winner that shields a matching loser has the same trouble the other way round, and the order would have to hold across replicas.

So the predicate in the ledger reads only the key, and any other `WHERE` becomes a list of keys. Erasure, fetches and backups then need to know nothing of keys.
The price is a limit on the rows that such a `DELETE` can take at once. Listing only the keys whose versions disagree about the predicate would lift it, and is not built.

### Rows that are being erased are taken to be gone

A repair can bring a copy with more rows than the one that it replaces. If the search went by what the disk has, a dead row could reappear beside the one that counts, and be beaten
in its place. So every step applies all removals through `erasing`, and the list is exact only from there on, which is also as far back as anybody can read.

## What it costs

One partition of the full scale on three nodes (100 collectors of 2,000 meters, six hours of history), at ten times its rate of readings. The machine was busy with other work, with a load of
50 to 200 on 32 cores, so the figure is the resolver's share of all the nodes' CPU in a profile of 12 s. Each is a single run. A correction's cost is that of one replica.

| step | `keyed`, ingest | `corrected`, ingest | `corrected`, with queries | a correction |
| --- | --- | --- | --- | --- |
| the newest time of each series, and zone maps | 11.6% | 66% | | 93 µs |
| an index of recent keys, by cohort and time | 2.7% | 67% | | 145 µs |
| each batch is searched only for its own keys, and a copy is sifted by series; the old row is read whole and kept | | | 46% | 88 µs |
| a block's series index is cached, and no condition is tried where the index names the batch | | | 36% | 41 µs |

The times in the last column rose and fell with the machine's load, by as much as two to one.

- **Zone maps were the wrong guess for late batches.** A batch with one correction spans all times since, so a search read most of the log. Even without corrections, the search verified the zone maps of all the copies that it passed over.
- **The index alone gained nothing for corrections.** It gave one set of batches for all the keys of a step, and the search went on opening the candidates of keys that it had already found. Two corrections of one old
  time also made an entry for their whole cohort. Now up to eight rows have entries of their own.
- **The old row was read five to seven times**: by the resolver, and twice by each memo and view, once for each sign. It is now kept in memory with the change. That costs the resolver about 4% of all CPU, and leaves the delta scans with no read.
- The series dictionary is not used. It numbers whole series, with their feeders and tariffs, for copies on the wire, and stored rows do not have its numbers. Expecting the next series in the order of the last batch gives the same speed.

The same partition at its true rate, with ten queries a second, in turns and on fresh seeds, under a load of 165 to 260. CPU is that of all nodes, in µs a reading. No answer was wrong.

| variant | CPU | times `plain`, by the means | bytes a reading |
| --- | --- | --- | --- |
| `plain` | 10.5, 12.7, 11.6 | | 3.08, 2.95, 3.08 |
| `keyed` | 12.1, 12.7, 12.2 | 1.06 | 3.06, 3.09, 3.08 |
| `corrected` | 15.6, 16.9, 18.3 | 1.46 | 3.17, 3.36, 3.18 |

At ten times that rate, where the fixed costs weigh less, the resolver's 36% puts `corrected` above its limit of 1.5.
The small scale was run once on a quiet machine, before the last two steps: `plain` took 1.43 to 1.52 cores, `keyed` 1.69 and `corrected` 6.4. Both missed their limits.
A quarter of it (6 nodes, 500 collectors, 75 queries a second), once each after those steps and under load, took 0.40, 0.40 and 0.91 cores. So `corrected` still misses there. The resolver is 5% of
that and the masks 3%, so the rest of the excess lies outside them.

Sums by meter over a million readings, in ms, after one `DELETE` by keys:

| keys | before the `DELETE` | after it | after it, with a predicate for each scan |
| --- | --- | --- | --- |
| 1,000 | 6.6 | 7.6 | no answer in 30 s |
| 100,000 | 5.6 | 13.9 | refused |

## What is slow, or left

- A correction still opens one block, and most of its cost is decoding that block's columns for one row.
- The index of recent keys begins empty after a restart, apart from the log. Until it covers them, late batches are searched for in each segment whose times overlap.
- A key without a time has no index. A new key is known to be new while all keys fit into memory, which is half a million on a node of 4 GiB. Beyond that each batch scans the key's columns, pruned only by zone maps and the key index.
- The same holds of a key with a time, if a shard has more series than that. Two million new meters at one time cost 1.5 µs a row and replica in searches.
- Giving up a batch has the list worked out again from all rows, and the shard answers nothing meanwhile.
- While a replica lacks a batch from before an erasure, its list keeps the erased keys, and it does not report the erasure as done.
- Superseded rows are never dropped before they expire, since `as_of` needs them. A table of latest states grows with each update.

## Looking back past an erasure, not built

A worker could tell by itself whether a look back is exact: its segments list which batches have lost rows, with their times. That would need no record in the ledger, unlike the design in
[shard-changes.md](shard-changes.md). But the gateway would have to ask every partition, since an erasure also narrows the `cluster_by` values, claims and key directories by which it prunes.

## Tests

`store/tests/store/keyed` runs random histories on two replicas against a naive model: four shapes of key, versions, repeats within a batch, retractions, deletions, erasure, expiry, give-ups,
new columns, power loss, old disks and flipped bits, with budgets down to 1 KiB. `SEEDS=0..60` runs more of them.
