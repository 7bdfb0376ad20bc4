# txn/serializable-misses-expiry

**Showed.** A `SERIALIZABLE` transaction committed a count of rows that had expired since.

**Cause.** `has_changed` looked only at batches and removals.

**Fix.** After the upgrade it looks at the last expiry of each shard too.

**Test.** `rows_that_have_expired_are_a_change` in `queries`.

**Cost.** None.
