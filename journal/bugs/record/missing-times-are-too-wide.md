# record/missing-times-are-too-wide

**Showed.** A partial look back that lacked one row of January named times through June. A partial answer also named times that had expired, or been truncated or retracted.

**Cause.** They were those of the shard's zone map, which only grows.

**Fix.** `Ledger::counted_times` reads the shard's epochs and records at the snapshot. The gateway remembers the result by the shard's version, since a partition that is out of reach seldom changes.

**What no fix can cover.** A sealed epoch that counts in part gives all its times, and a batch keeps those of its deleted rows. Only the missing partition knows better.

**Test.** The case, and `darkness::a_partial_answer_lacks_only_the_times_that_its_snapshot_counts` in the node's `queries`.
