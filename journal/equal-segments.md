# Equal segments on all replicas

## The problem

Two damaged replicas [could mend each other](bugs/replicas/unlike-damage-is-not-mended.md) only if their files were equal. Under a steady load they never were,
since each cuts its first segment short at random, and any pause made them differ at rest too.

## The options

Only the last was built.

| option | verdict |
| --- | --- |
| Cut where the ledger says | An idle shard flushes when its own batches stop. So the ledger would have to order each flush and merge of every shard. |
| Search a peer's file for the bytes of a bad page | It mends only columns that neither file has compressed. |
| Decode both damaged tiles as far as they go, and join their rows | It needs no new format, and works for packed integers. But zstd and pco give nothing after a hole, so texts and modelled numbers stay lost. |
| Code and checksum a tile in small pieces | A new format, and every scan and every stored byte would pay for it. |
| One replica leads | It needs a rule for when the leader is away, and the others must then split segments, which no single rename can do. |
| **Drop every boundary that lies within another holder's segment** | Chosen. |

The last is a join of partitions, so the order of messages does not matter, and a lost one costs only time. Each step is an ordinary merge.
A replica asks before it writes, so the usual outcome is that the first to flush decides, and the others write the same span a second later. No row is then written more often than before.

## Costs

- The three replicas of a shard now flush within seconds of each other. Different shards keep their own phases.
- A compaction waits up to half a second for a peer that is frozen and not yet suspected.

## What stays unequal

These get [wide parity](wide-parity.md) instead.

- Segments from before `cluster finalize` whose common span would be larger than a merge may be. Making those equal would rewrite nearly all that is stored.
- Segments of over a block on workers with different `memory_bytes` below 4 GiB, whose blocks have different sizes.
- A segment that replicas have written on either side of an expiry, until it is next rewritten.
- A segment of several blocks, on a replica that [has fetched some of its batches after their erasure](bugs/replicas/erasure-leaves-segments-unequal.md).
