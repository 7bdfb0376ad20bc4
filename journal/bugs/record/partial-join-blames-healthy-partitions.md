# record/partial-join-blames-healthy-partitions

**Open.** The answer is true to its `missing`, but useless.

**Showed.** With one partition of three dead, a partial `PartitionedJoin` lacked all three.

**Cause.** A worker that cannot fetch its share fails like one that is out of reach. An `Error` is stored and sent, so it cannot name the other partition; the gateway would have to probe the side's partitions first.

**Test.** The case.
