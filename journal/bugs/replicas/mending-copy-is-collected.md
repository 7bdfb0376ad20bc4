# replicas/mending-copy-is-collected

**Found by** reading, in an independent check of storage and replication.

**Showed.** Only in a test of the store, since the node must stop within the second between fetching a batch and rewriting its damaged segment. After an erasure, the next start deleted the fetched copy before anybody had read the segment.

**Cause.** A start reads a segment whose batches are also in the log, and matched them by the ledger's digest. After an erasure, a fetched copy goes by another.

**Fix.** They are matched by their attempts.

**Test.** `a_copy_that_mends_an_erased_segment_outlasts_a_restart`.
