# replicas/erasure-leaves-segments-unequal

**Found by** an independent check of [equal segments](../../equal-segments.md).

**Showed.** A node was down for two batches and a `DELETE`. Its segment stayed six bytes longer than its peers', so they could not mend each other.

**Cause.** A batch that was trimmed in place kept its old weight in the index. One that was fetched trimmed was weighed by what was left.

**Fix.** Both are weighed by what is left. The erasure still cuts its blocks by the old weights, since it must hold their untrimmed rows in memory. So a segment of several blocks may still differ on a replica that has fetched some of its batches trimmed.

**Test.** The case, and `a_batch_that_is_fetched_trimmed_is_stored_like_one_that_is_trimmed_in_place`.

**Cost.** The plan of an erasure encodes each trimmed batch once more.
