# An erased row passes for a survivor

**Showed.** An independent check of the core found it. After `DELETE … WHERE meter = 0`, a look back at that meter was answered just as the erasure began. It was complete, and counted 0 rows where the snapshot had 3 (P20, B2). It takes no fault: twelve clients of a cluster in two regions met it at the first erasure, in 8 runs of 8. Pausing the replicas shows it in one region too.

**Cause.** The gateway seeks a survivor under an erasure that a worker has yet to hear of. `Store::reader_under` does not wait for that erasure, and `ShardReader::past_erasure` in crates/store/src/reader.rs then reads the snapshot whole. So an erased row passes for a survivor. By the query itself the worker has heard, and leaves the rows out.

**Fix.** A shard gives no reader until it has heard of the erasure that the asker vouches for. So every replica leaves out the same rows.

**Test.** `record/erased-row-passes-for-a-survivor`, and `a_replica_that_has_not_heard_of_an_erasure_shows_no_survivor` in the node's `queries`.
