# replicas/unlike-damage-is-not-mended

**Open.** Two replicas each lose more of a segment than its parity mends, in different places, and the third loses its disk. If the two had flushed different spans, the batches of the damaged tiles are lost. An independent check of storage and replication found it.

**Cause.** A flaw costs all the batches of a tile, and pages are exchanged only between equal files.

**Considered, not built.**

- Cutting segments where the ledger says. An idle shard flushes when its own batches stop, so every replica would have to cut wherever any might have paused, or the ledger would have to order each flush and merge.
- Searching a peer's file for the bytes of a bad page. That works only for columns that neither file has compressed, as in the case, and would mend little else.
- A checksum for each part of a tile, and repair by rows. That is a new format of segments.

**Test.** The case `replicas/unlike-damage-is-not-mended` is expected to fail.
