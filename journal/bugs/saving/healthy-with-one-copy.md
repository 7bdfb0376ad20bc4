# saving/healthy-with-one-copy

**Showed.** A cluster that had just grown from one worker to three was `healthy` with one replica.

**Cause.** A partition counted as whole if its replicas lacked nothing, however few they were.

**Fix.** It is under-replicated while it has fewer than three, or than there are workers. Likewise `healthy` waits for new voters to be seated. A survey that cannot read a table's shards now asks about the newest snapshot, where it took the table for empty. The status names its `problems`.

**Test.** `layout::a_cluster_that_has_grown_is_not_healthy_until_its_partition_has` in the ingest crate's `stories`.

**Cost.** `/v1/cluster` gains `problems`.
