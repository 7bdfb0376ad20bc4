# looks/truncated-batch-expires-and-bars

**Showed.** In a history of seed 990003, three looks back got a 410 for retention, though all that had expired had been truncated before their snapshots. The judge used to exempt such a table, since its `TRUNCATE` had no known outcome.

**Cause.** The gap of an expired TTL bucket reached from its first batch to its expiry, whatever had become of the batches in between.

**Fix.** From version 12, it ends at the first `TRUNCATE` after the bucket's last batch. The ledger has no times of single batches, so a bucket whose batches were retracted or deleted one by one still bars its times.

**Test.** The case, and `a_batch_that_expires_after_its_truncation_is_lost_only_to_the_snapshots_that_had_it` among the ledger's rules.
