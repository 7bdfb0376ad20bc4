# replicas/needless-readmit-lies-in-wait

**Found by** reading, in an independent check of storage and replication.

**Showed.** A `readmit` file was left in a sound folder. When old segments were put back on a later day, an erased row counted again, although nobody had asked for that.

**Cause.** The file was looked at, and deleted, only while its shard had doubts.

**Fix.** A whole shard deletes the file: after its start, when its doubts have ended, and in each round of the scrubber.

**Test.** The case, and `an_order_to_readmit_that_was_not_needed_does_not_wait_for_the_next_old_files`.
