# Repair ships files

**The problem.** A replica fetched every batch that it lacked as a copy. The holder decoded its blocks and coded each batch on its own; the receiver decoded and hashed it,
wrote it to the log, and coded the blocks again. That moved 5.2 B a row for files of 1.4, and cost the receiver 360 ns a row. A worker with an empty disk also held
every entry of its history in memory, at about 300 B each: 4.5 GB for 35 days.

## What it does now

Repair is still [one mechanism](repair.md), and the replica that lacks something still acts. From each holder, the one in its own site first, it takes the sealed segments that
are worth it, oldest first, and then the batches that are left. `tallyfold bench --scale deep --measure refill`, on one busy machine:

| | 54f7501 | files |
| --- | --- | --- |
| 35 days of 2,000 meters (296 M rows in 302,000 batches): until healthy | 68 s | 8.6 s |
| until the cluster is quiet | 172 s | 9.6 s |
| moved; the holder's disk | 1,542 MB; 394 MB | 411 MB; 417 MB |
| 2 hours of 200,000 meters (71 M rows), not throttled: until healthy | 11.7 s | 1.2 s |
| the receiver's CPU until the run ends | 25 s | 1.2 s |

The first is `--collectors 2 --meters-each 1000 --history-hours 840`, at the default rate of 64 MiB a second, which accounts for 6.1 of the 8.6 s. The second is
`--history-hours 2 --set repair_bytes_per_second=0`. Both times include the node's start and its copy of the ledger. A worker of the full scale holds a hundred times the first, 42 GB.
That was not run: it would take 11 minutes at the set rate, and 14 if all of the 8.6 s grew in proportion.

[`refill-under-load`](../crates/workload/scripts/refill-under-load) wipes a worker under the tiny benchmark. While it took 775 MB in 12.6 s, half of the measured time, the p99 of acknowledgements was 50 ms
against 52 undisturbed, and that of the dashboards 49 to 52 against 53 to 62. The network there is loopback. On a real one, set the rate below what the link has to spare.

## One rule between a file and its batches

A segment's outline has the weight of its batches, and a copy takes at most 16 B for each unit of weight. The file is shipped unless the lacking batches' share of that bound is less than
the file. For meter readings that is from about a tenth on. A likely size, 6 B a row, would move less between a tenth and a quarter, but for a table of long texts it could move nearly three times the file.

## Boundaries that differ

| option | against it |
| --- | --- |
| all replicas cut their segments at the same snapshots | needs agreement, or a rule that ignores size; a replica that lacks one batch could not flush |
| the holder writes a segment for just the span that is asked for | costs the healthy node a compaction, and the file must be kept for a transfer to resume |
| the receiver trims its own segment | two overlapping files are on its disk at some step, and a restart keeps the wrong one |
| **the receiver unpacks a file that cuts one of its own** | 450 ns a row, for at most the two files at the ends of a gap |

Only the last was built. A file that wholly covers some of the receiver's segments, damaged ones too, just replaces them, as a merge does. Unpacking also serves for a file that has a flaw, or whose
list is not the ledger's: each batch in it is then hashed like any fetched copy, and what is left is a small gap.

## Must rows be hashed again?

A file counts once every checksum in it has been verified, and its list of batches equals the ledger's entries for its span: snapshots, attempts, digests, row counts, times and keys. The lists are compared under the receiver's
retention watermark, so a file may have batches that have expired there, and may not lack one that has not. The rows themselves are not hashed.

Commit 2e02838 unpacks every file, so that each row is. On the 2 hours above it took 13.6 s in place of 1.2, and 33 s of CPU in place of 1.2. That is 450 ns a row, and nearly four core-hours for a worker of
the full scale. Part of that is coding the blocks again, which a check could leave out; but decoding and hashing a copy alone was [measured](repair.md) at 42 ns a row, more than twice all that a refill costs now.

The checksums are made when a block is coded, from rows that were hashed on arrival, and they travel with it. So rot on either disk, and damage on the way, are caught. A fault of the coder is not, but it is the same on all three replicas,
and no compaction hashes rows either. **What we give up:** if the holder's memory flips a bit while it codes a block, the wrong value has a true checksum, and now spreads to a new replica, where it used to be refused.
`tallyfold verify` still hashes each batch that it reads.

## Breaks

The holder keeps nothing for a transfer. The receiver syncs each chunk of 1 MiB before it writes the next, so after any crash it goes on from the last chunk in the file. It waits 10 s for a holder
that may be restarting, and then turns to another, whose files end elsewhere; that wastes at most one file.

A file that is compacted away in a transfer is given up, and the list is asked for again. Holding it open would need leases. Full segments are never merged, so only the newest and smallest are lost this way.

The throttle is the receiver's, and covers single batches too. A holder that refills several workers at once sends that many times the rate.

## Memory

A shard that lacks 160,000 batches, a little more than the largest segment has, is given no more entries: about 50 MB. Stopping the feed would have frozen the catalog and every other table of the partition. So the
feed goes on without that shard, and goes back for it, as it already did for a shard that had lost a segment. The bound is for each shard, and not for the worker.

## Summaries

They go first, before the first segment, while the shard has nothing to summarize. Any replica's checkpoint serves any other, and one that is ahead of the rows merely waits for them. Shipping them last would
have meant either computing them meanwhile, or a mark on the disk that says not to. A replica that lacks only a part of its history keeps its own.

For the 2 hours above the summaries are 1 MB. With them the receiver's CPU falls from 1.2 s to 0.6, and the cluster is quiet as soon as it is healthy.
