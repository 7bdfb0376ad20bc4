# replicas/give-up-names-a-snapshot-that-is-lost

**Found by** an independent review.

**Showed.** The batches of two rewrites were lost. The refused give-up advised a look back to just before the second, which failed for good. An operator would conclude that nothing could be saved, and `--predecessors` then deletes the only copies.

**Cause.** The advice went by the last rewrite. But no query can read a snapshot that holds any lost batch, in any partition, whatever wrote it.

**Fix.** The advice is the last snapshot before the first lost batch of the whole table. Predecessors that were saved after that batch cannot be read by any query, so the refusal counts them, and the listing names each with the snapshot at which it can be fetched.

**Not covered.** The advice does not consider an erasure or an earlier give-up that has ended look backs to that snapshot.

**Test.** The case, `the_advised_snapshot_precedes_every_lost_rewrite` and `a_predecessor_after_a_lost_batch_is_listed_to_be_fetched`.

The case is now in `upgrades/`, since only release 0.5 rewrites batches.
