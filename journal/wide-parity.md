# Mending segments that differ between replicas

## The problem

Two damaged replicas exchange pages only if their files are equal, and [some never are](equal-segments.md#what-stays-unequal).
[Holes in different places then lost batches](bugs/replicas/unequal-segments-are-not-mended.md).

## The options

Only the last was built.

| option | verdict |
| --- | --- |
| Join the sound columns of two damaged tiles | Most bytes are in one column, so both holes mostly are. |
| Decode around the holes, and join rows | zstd and pco give nothing after a hole, and a hole in a series dictionary costs the whole block. |
| Rewrite or ship files until all are equal | It rewrites nearly all that is stored, and gives a small worker blocks that are too large for it. |
| More parity for every segment | Clusters with equal files would pay for nothing. |
| **More parity for the segments that differ** | Chosen. It does not depend on the coding, nor on why they differ. |

Each holder compares fingerprints with its peers 10 to 20 s after it has written a segment, and after a start. If a peer has another file for some of those snapshots,
it appends one wide stripe to the segment's parity file. That file already goes with its segment, so erasure needs nothing new.

The stripe's sums take half the segment, since of two holes in different rows one is smaller than that, and one mended replica supplies the others. They take at most 4 MiB.
Two longer holes that do not overlap mostly lie in different blocks, from which batches are fetched as usual.

## Costs and limits

- Half the size of a small segment that differs, and 4 MiB for one of over 8 MiB. After an upgrade that is nearly every old segment, and each is read twice.
- One small call to each peer for each new segment.
- It mends one run. Several runs in a file are mended unless their offsets meet modulo the size of the sums.
- Where a peer rewrites its file later, only that peer gets the stripe until the others start again.
- It is not written while the disk has less than 64 times its size free.
