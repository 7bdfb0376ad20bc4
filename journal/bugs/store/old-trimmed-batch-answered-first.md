# store/old-trimmed-batch-answered-first

**Showed.** A replica started with a wrong value in a batch that 516628f had trimmed. Both other holders were up, and it answered with that value until its audit, half a minute later at best. While the batch was in the log, it had no audit at all.

**Cause.** Only other holders can contradict such a batch, and they were asked in the background, about segments alone.

**Fix.** A shard that starts with a segment without a seal, or a copy in the log, from before its table's last erasure has a *first audit* (`store/src/audit.rs`). It compares the batches that their digests do not prove with the other holders'. Queries and compaction wait for it. Holders that do not answer are asked again for two seconds, and then left to the later audits, which now take in the log as well. A sole replica skips it.

**Test.** `proofs::a_batch_that_format_3_has_trimmed_is_compared_before_the_first_answer` in the stories of ingest, in the log and in a segment. `such_a_batch_is_answered_if_no_other_holder_is_within_reach` shows that a sound replica still answers alone.

**Cost.** In a table that has had an erasure, old segments are decoded once more before the first answer of each life, until they have been written anew, and their trimmed batches are fetched from each other holder. A holder that hangs adds up to eight seconds [for each shard](first-audit-waits-at-each-unit.md). None of this has been timed. What is left is [trimmed-batch-unproven](trimmed-batch-unproven.md).
