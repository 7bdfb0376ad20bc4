# An independent check of the core

It ran for about 45 minutes against a release build of `9e6d0f7a`, on three cores. The machine was busy and most runs shared those cores, so it judges no limit of time.

## The find

**`redone-update-reads-its-own-stale-table`** (lost data, P63, D10). A lone `UPDATE` or `MERGE` of over 1,024 keys reads its own table a second time. It overwrites a correction that was confirmed before its commit, with a value made from the row before that. Release 0.6 has it, and 0.5 does not.
It follows PostgreSQL's rule under `READ COMMITTED`, but the documents promise more. Small statements and upserts keep that promise.

## Records of one keyed table

A new checker keeps every version of every key, replays the confirmed writes in the ledger's order, and compares each answer at its snapshot. It also compares each row that a write returns with the row that its key had just before the commit, and each `DELETE`'s count.
The clients sent batches of up to 250,000 rows with repeated keys, replays, retractions and replacements. Beside them ran `DELETE`, ten forms of upsert, `UPDATE` and `MERGE`, totals with and without a view and caches, lookups and `as_of`. Every node had 256 MiB, and none took more than 213 without its sandboxes.
After a statement of unknown outcome its keys were deleted, and were not judged meanwhile. With the find's statement among its writes, the checker reported five wrong writes in 15 s.

| keys | what differed | faults | answers |
| --- | --- | --- | --- |
| 1 million | versions | none | 122 |
| 1 million | no time in the key, versions, erasures | power losses of one and all, deaths at a sync, cuts, pauses, kills, a full disk, failing reads, lost lists | 270 |
| 1 million | no time in the key, repeated rows, erasures | kills, a stop | 158 |
| 2 million | an unordered feed | power losses, a lost list | 461 |
| 1 million | an unordered feed, keys of text, versions, erasures | a power loss, failing reads | 442 |
| 1 million | keys of text, erasures; three runs, two of them on six nodes with parts | in one run: cuts, kills, pauses, power losses of all, a full disk, growth | 213 |
| 1 million | a retention that shrinks, versions, erasures | a kill, a pause, stops, a power loss | 492 |
| 4 million | meters that move between collectors, batches sent to workers | kills, a stop, a pause, a power loss | 534 |
| 2 million | backlogs for full partitions | full disks of whole partitions, kills | 1,134 |
| 4,096 | many retractions and looks back, versions | power losses, pauses, cuts, a lost list | 390 |
| 16,384 | 109 rival statements, no time in the key, versions | a kill, a pause, a cut, failing reads | 274 |
| 32,768 | a new producer for nearly every batch, parts | growth to nine nodes, empty disks, a wrong clock, a death at a sync, a cut | 338 |
| 131,072 | many deletions, erasures | all disks full, power losses of all, lost lists | 336 |

All of them held.

## Other runs, which held too

- `history.py` had 40,000 producers, three voters at first, 384 MiB and 18 faults, among them a give-up and `amnesia`. It judged 7,562 answers, and not P32, P52, P59 or P65.
- `cases/record/_record.py` judged 18,804 answers in two runs, 2,196 of them partial. One run had 256 MiB and a give-up.
- Ten clients raced for the same keys of four tables while their owner's disks filled and emptied. The keys had integers, texts, decimals and dates. Some 1,700 batches went to another partition, no key counted twice, and lookups found them.
- Over 20 forms of upsert read their own table, also through plain, materialized and lasting views and a barrier. None lost a correction that came before its commit. Under `SERIALIZABLE`, no statement did.
- An upsert of 30,100 keys was held before its commit beside 14 kinds of rival, with and without versions. Among them were `ALTER TABLE`, `TRUNCATE`, `UNDROP`, `DELETE` and a retraction. Its rows were right, and so were those of a restored backup.
- About 500 `DELETE`s of some 20 forms awaited their erasure together, through restarts and added or widened columns. Counts and looks back agreed with DuckDB.
- A bare majority went on saving in eight runs with round trips of 0.3 to 0.95 s, after a leader, a follower or a site was killed or paused. The longest gap was 9.6 s.

## Leads

- On 256 MiB, random corrections of a million keys cost about 12 µs a row without a time in the key, and 24 µs with keys of text. Afterwards a lookup of one text key took 0.7 s of a core. Release 0.6 costs about the same. Under a steady stream of such batches and their retractions, queries took 10 s to over 20 s, and batches were seldom refused.
- Under that load, a lookup of one row waited 15 s and got a retryable 503, "rows of this result have been erased before it was read".
- Upserts and `MERGE`s of at most 60,000 narrow rows sometimes got a 413 on 256 MiB beside other statements, twice with at most 16,384 rows. Release 0.6 gave one too.
- When another program filled a voter's disk, its ledger often failed with "No space left on device" and began again, in spite of its reserve. Nothing was lost.
- `_record.py` with `nodes=6` may destroy the partition that has all three gateways, and then waits for one until it fails. One run ended so, with 6,845 right answers. That is the script's fault.

Not reached: regions, upgrades, tokens, the erasure's bytes on the disks, versions that are NULL, batches of over 250,000 rows, more than 40,000 producers, a give-up of a redone statement's later batch, and sessions with temporary tables at a silent gateway.
