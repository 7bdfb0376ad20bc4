# operator/readmitted-rows-have-no-district

**Found by** a search for what else an erasure lets go of, and `readmit` needs again.

**Showed.** A district's rows were deleted, erased and readmitted. A scan then had its 100 rows, and `WHERE district = 2` counted none. The runbook told the operator to delete them by another column.

**Cause.** An erasure has the ledger forget the `cluster_by` values that no row has any more, and queries ask only the shards that may have a value.

**Fix.** Before it records the loss, the ledger takes the shard to have any value. Every query by that column then asks the shard, until the next erasure lists its values again.

**Test.** The case, and `rows_that_are_readmitted_may_have_any_cluster_by_value`.
