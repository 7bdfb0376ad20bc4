# The parts of a shard

## The problem

One type, `Folder`, had 79 methods in 12 files. It held the locks of the log, of compaction, of the timelines' file and of the summaries, and any method could take any of them. By their `use` lines, 25 of the store's files formed one circle.
Verification was optional, and most of the store's tests ran without it, so they tested paths that no node takes.

## What it is now

| type | owns | uses |
| --- | --- | --- |
| `Folder` | the paths, the state in memory, the signals | `Summaries` |
| `Notice`, `Mark` | the files that say how far an erasure has begun, and has ended | `Folder` |
| `Wal` | the log's files and their lock | `Notice` |
| `SegmentSet` | the lock under which segments are named and deleted; the missing parity | `Wal`, `Mark` |
| `LocalShard` | one of each | |
| `Quarantine`, `Eraser` | the pace of their tries; the plan that is under way | `LocalShard` |

The state in memory stays one value under one lock. A scan must see the log and the segments at one moment, or a flush in between would show a batch twice or not at all. Its methods still lie in eight files that call each other, and that is the one circle left.

## Verification is always on

That took away unsealed segments and lists without seqs. Turning it on in every test showed three things that those tests had not been measuring.

- The first scan of a unit reads all of it, for its hash. A quarter of a day read 1.41 times the stored bytes, where the test allows 0.5. A node scrubs when it starts, and so does that test now.
- Sealed segments are longer, so shipping them takes more steps than the test of power losses was trying.
- No flush begins before the ledger has been heard, so a test of such a flush had been testing nothing that could happen. It now lets the store hear of its batches, but not of the erasure.

## One manifest for each shard: considered, and left

Five kinds of small file kept a shard's state, three of them empty. `hearsay` and `disputed` went with [the voting](trimmed-digests.md), and the notice took in the file of timelines. That leaves the notice and the mark, and no empty file. A manifest in their place was not built, for three reasons.

- Operators copy old folders over live ones, and may merge two folders of a shard. Files whose names have their snapshots survive that, and the highest wins. One file of a fixed name is replaced by the older, and a sole replica would then quarantine segments that are clean. With a generation in its name, it is the mark again.
- A list of all segments makes every flush depend on one more synced file, whose loss must then be survived by listing the folder after all. Today each segment vouches for its own span.
- The mark is only appended to, since a file that cannot be read now may be sound. A manifest that is replaced whole would have to stop its shard until it can be read.

A store that cannot list its files, as on an object store, would need one.
