# store/wrong-value-before-audit

**Showed.** A stored value was changed in a way that CRC-32C cannot see, as a fault of memory before the checksum would change it. The replica answered with it until its audit came to it, and a rollup that had folded it in kept it. The same held for a copy in the log, and for a page of a rollup.

**Cause.** A scan reads some columns of some tiles, and trusted their checksums. A batch's digest covers all its values, and only repair and a slow audit compared it.

**Fix.** No row is scanned, trimmed or flushed without proof (`store/src/proof.rs`).

- A copy in the log is decoded and hashed at its first read in each life.
- A new unit of a segment is decoded again and hashed before it is written. The directory keeps a 128-bit hash of its bytes, which is checked at its first read in each life and in each round of the scrubber.
- A unit without such a hash, as 516628f wrote them, is decoded and hashed at its first read. The audit then has its segment written anew, once.
- A batch that fails is lacking, so another replica answers and repair fetches it. Its file is kept meanwhile. The shard's rollups and key dictionaries are discarded.
- A checkpoint's blobs are compared with the hashes that name them, and its manifest has one too. Checkpoints of 516628f are not read at all.

A batch that an erasure has trimmed has no digest. It is proven against the copy from which it was coded, and is lacking if its unit's hash fails. In the log it has [a hash of its own](trimmed-copy-loses-proof.md). One that was trimmed by 516628f can only be compared with other replicas, which is done [before the first answer](old-trimmed-batch-answered-first.md) if they are within reach. What is left is open, as [trimmed-batch-unproven](trimmed-batch-unproven.md).

The digests do not cover a segment's index and totals, which have [a proof of their own](index-unproven.md), nor a fault while an answer is worked out.

**Test.** The five tests of `proofs` in the store's suite, `a_blob_or_a_manifest_with_a_true_checksum_and_other_contents_is_lost` in `query/src/checkpoint.rs`, and the cases `store/wrong-value-before-audit` and `store/wrong-value-in-log`.

**Cost.** Each batch is decoded and hashed once more in the log, and once more at each flush or merge. That memory is in no query's budget, so batches of over 8 MiB take turns. The first scan of a unit after a start reads all of it, even if it needs only totals. A unit takes 32 bytes more. Segments of 516628f are decoded at their first scan until they have been written anew. In one run with ten million rows of CSV on one node, the difference was lost in the noise: the load took 4.8 s of CPU with proofs and 4.9 s without.
