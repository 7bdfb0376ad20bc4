# One type for a change to a shard

## The problem

Primary keys will add superseded rows, and subtraction from cached states. Before that, seven places each decided what made their result wrong:
a gateway's `validity` and `watermarks`, a worker's memos, its rollups (once when read, once when maintained), its key dictionaries and its checkpoints.
Each compared watermarks, counted `losses.len()` or filtered zone maps of removals. A new kind of change had to be taught to all of them.

Three stored types hid fields, so as to spare a change of format:

- A tombstone was an `Entry` with its batch's snapshot and its replacement packed into the digest, under bit 30 of the table's id.
- A `Loss` was lost batches, a loss from before a restore, forgotten entries of the ledger, or a corrected replica. Sentinel partitions and empty maps told which.
- The length of a table's list of losses was a generation: in caches, in checkpoints of summaries, and in the command that gives batches up.

## What was built

The ledger and the store report `ShardChange`s. `Effect::of(changes, region)` says whether a result lacks rows, and which of its parts are stale.
A `Generation` is the watermark and the snapshot of the last loss, and two generations differ by an `Expiry`, a `Loss` or both.

One behaviour has changed as a result. A worker's memo used to go at every expiry. It now stays if its window begins at or above the watermark, as a
rollup's pages always did. That was not measured. A gateway still begins again in a new generation, since it counts batches to prove its coverage.

| choice | taken | left, and why |
| --- | --- | --- |
| the answer | a flag for new rows, and zone maps of stale ones | "Same, appended or rewritten" is too coarse: a rollup needs the times, to fold only those buckets. |
| the ledger's report | one list of appends and removals | With two lists a caller can ask about removals alone, and will be wrong once an append supersedes rows. A caller that asks the worker anyway passes a limit of no batches, and reads no record. |
| the store's report | removals only | A worker finds appends by scanning the span. To list them would read every segment's index. |
| tombstones | their own type, keys in the index, and tallies | An enum of batch or tombstone costs a byte for each batch on disk and in the feed, and a match in all code for manifests. A list of their own costs the feed one byte for each partition with news. |
| losses | one enum, in one list | Four lists would lose the order in which answers name them, and a logged split names a loss by its place. |

A backup's files keep two old encodings, since they are a released format: an odd key for the end of a lost TTL bucket, and 0 for no replacement. Both are decoded at the edge.

## A wrong step

Once corrections were no `LostBatches`, the store's list of those no longer ended with the shard's last loss. A scan still compared that end with its
reader's generation, so after a correction every scan was refused. Two tests in `given_up` found it. A selection now carries the last loss itself.

## The ledger's state

`State` had 127 methods in 18 files. Listing the fields that each method reaches, through all its calls, showed groups that hardly overlap. They became
`Definitions`, `Membership`, `Tallies`, `Sealing`, `RemovalHistory`, `Timekeeper`, `ProducerOffsets`, `Tokens` and `Answers`. `State` keeps 49 methods, in
`rules/state`, which need several parts at once: a commit, a retraction, an expiry, an erasure, a give-up and a transaction. No modules of the rules import each other in a circle.

`State` has no methods that only forward, since they would have kept it as large as it was. So callers name the part. Membership and tokens have commands
of their own. The commands about batches stay flat, since a nested enum would add a byte to every commit.

## Not built: looking back past an erasure

`as_of` is still refused at every snapshot before a table's last erasure, even if that took no row which the query needs. That breaks P20.

The cheap way is to read at the first readable snapshot, if `Effect` finds no change in between. It would mend the smallest examples and little else.
A late reading within the window counts as a change, and so does a sealed epoch that straddles the snapshot. `DELETE … WHERE meter = 7` bounds no time at all.

A real fix has three parts:

1. When an erasure finishes, the holders report the times and the oldest batch of the rows that it took. The ledger keeps a bounded list of those, without keys,
   and `Ledger::changes` gives it in the place of `ANY_REMOVAL`.
2. The gateway tells workers through which erasure it has found the query's region untouched. A worker then reads the batches through the old snapshot with
   the removals through that erasure, and refuses if it has begun a later one. A check afterwards would come too late for streamed rows.
3. Such a read uses no memo and no key directory, and prunes by no `cluster_by` value that the erasure has narrowed.
