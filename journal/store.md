# The store, and the bytes in it

A worker must never answer for a snapshot of which it lacks a batch, and must never lose a copy that it
acknowledged. Its disk may tear, rot, fill up, lie after a failed fsync, or be last week's. It will hold about
100,000 batches a shard, and 600 such workers must fit one machine.

## Choices

**No manifest.** A file that lists the others is one more thing to be torn, stale or missing, and then it costs all of
them. Instead each segment, and each listing of entries in the log, vouches for its own span of snapshots. At start-up
the cursor stops at the first span for which nothing vouches, and the ledger supplies the rest. The one trap: a listing
must not span a segment, or it would vouch for entries that vanish with that segment.

**Our own log rather than a key-value library.** This was argued, not measured. A library's log stops at the first bad
record, and drops what follows or refuses to start; here the copies after it may be the last in the cluster. Our records
stand alone, and the header's checksum takes in the path and the offset, so searching for the next one cannot be fooled by
a batch whose text imitates a record. The log also has to run on the simulated disk.

**A log for each shard**, not one for the node. That is an fsync for each busy shard where one would do; in return,
dropping a table is deleting a folder, and a shard that waits for repair pins nobody else's files.

**`put` always writes.** Answering "I have that already" is wrong after a restart: the copy may have been read back from
the page cache, where a failed fsync left it. Repeats are rare, so the special case would buy nothing.

**A segment's index stays on disk, twice.** (Since [compaction in tiers](compaction.md), memory holds nothing for a batch in a segment.) In memory an entry takes 96 B; a settled batch takes 16 B, its snapshot and
last time, which is enough to count batches and to skip segments. The price is reading an index for each segment scanned. The second copy
means that one flipped bit costs at most one part of a [segment](segments.md). Records that describe themselves would do that too, but not once
batches are coded against each other.

**One path for all damage.** A bad batch in a segment becomes "committed, and not here", like one whose copy never came.
Repair puts it in the log, scans take it from there, and the code that settles batches writes the segment anew.

**Bit packing before pco, for stored rows.** pco sets up tables for each column, so stored rows try it only from 4,096
values, and take any slower coding only if it saves an eighth. Partials are decoded once, and try it from 64. These
thresholds are judgement; the research found pco larger than delta varints at 24 rows (463 B against 368).

## Figures

From when a segment held each batch as it came; [segments.md](segments.md) has today's. Six columns of meter readings,
one thread, files in the page cache. The median of three runs on a busy machine (load about 30 on 32 cores), whose runs
differ by up to a factor of two, and by six for saving.

| | 200 rows a batch | 2,000 |
| --- | --- | --- |
| coding and hashing a batch | 35 µs | 219 µs |
| saving, 64 at a time | 37,000 batches/s | 11,700 |
| on disk, indexes included | 5.33 B a row | 4.44 |
| start-up | 5.7 ms (20,000 batches) | 4.0 ms (4,000) |
| scan, no column: reads, indexes and checksums | 255M rows/s | 770M |
| `meter_id`; `kwh`; `ts`; `feeder` | 108M; 107M; 137M; 79M | 265M; 297M; 492M; 312M |
| text: `district`; `tariff` | 84M; 71M | 202M; 163M |
| five columns at once | 28M rows/s | 68M |

The aim was 100M values a second for each column of small batches. Text and `feeder` miss it alone; five columns together
make 140M. At 200 rows nearly half of a one-column scan passes before any value is decoded, so the next gain lies in
denser segments rather than in faster decoders.

A wrong guess: that copying each dictionary word with one 16-byte move was all that text needed. It ran at 56M rows/s on
large batches, since each row looked up its word's bounds twice. A table of padded words made it 128M, and
unpacking the codes eight at a time 163M.

## How it is tested

The tests halt the machine, or fail one call, at each step of a write, a settle and a rewrite of the log; flip a bit in
every byte of a shard; cut each file at every third length; and run 400 seeds each of two random mixes, one of crashes,
full disks and failed syncs, the other of rot, deleted files and old disks. Both mixes also passed 6,000 seeds once.

They found no bug at first, which proved little, so eleven were planted. Seven failed a test and one hung it. Three went
unseen: not syncing an earlier life's log at start-up; deleting a log while a segment's name was not yet durable; and
leaving behind a segment that failed after its rename. Each now has a test that fails without the fix. Writing the first
showed a real gap: start-up synced the files but not their names, so a new life could say that it held a batch and lose
it to the next power loss.

## Left out

- Start-up reads only logs and indexes, so that a worker serves at once. It is called whole only when a first, quick round of the scrubber has ended.
- If both indexes of a segment are destroyed, its batches are fetched again, even those that are whole.
- A disk with no free byte frees only log files in which nothing is alive.
- Until a new replica has caught up, each entry that it lacks is in memory.
