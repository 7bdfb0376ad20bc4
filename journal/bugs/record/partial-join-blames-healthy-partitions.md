# record/partial-join-blames-healthy-partitions

**Showed.** With one partition of three dead, a partial `PartitionedJoin` lacked all three. The answer was true to its `missing`, but useless.

**Cause.** A worker that cannot fetch its share fails like one that is out of reach, and an `Error` cannot name the other partition.

**Fix.** Before it leaves a partition out, the gateway asks each partition of the stored sides for an empty range. It leaves out only those that fail, and runs the stages again.

**Test.** The case, and `joins::a_partial_join_of_large_tables_lacks_no_healthy_partition` in the node's `queries`.

**Cost.** One more round of calls, only after a failure.
