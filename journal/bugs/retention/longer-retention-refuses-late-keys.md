# retention/longer-retention-refuses-late-keys

**Showed.** An independent check of retention suspected it. A keyed table lost a row of 300 days to a retention of 30, and then got a longer one. A row of 60 days was refused.

**Cause.** Where rows expire by their own times, the watermark rose to the limit whenever any row went.

**Fix.** From version 11 it does so only if the limit cuts through the times of some TTL bucket. Otherwise it rises just past the batches that expire, as in any table.

**Test.** The case, and `years::a_longer_retention_takes_keys_that_are_younger_than_all_expired` in the node's `queries`.
