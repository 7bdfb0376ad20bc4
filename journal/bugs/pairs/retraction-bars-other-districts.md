# pairs/retraction-bars-other-districts

**Showed.** The history check had to excuse it: once a retracted batch was erased, a look back at another district of its partition was a 410.

**Cause.** The ledger keeps no `cluster_by` value of a single batch, so the gap had those of the whole shard.

**Fix.** From version 11, the replicas list the values of each retracted batch just before its erasure. If none answers, or the batch has over 16 values, the gap stays as wide as it was. So it does in a keyed table whose `cluster_by` is not in the key, where the rows that come back may have any.

**Test.** The case, and `years::an_erased_batch_bars_no_other_district` with the story after it, in the node's `queries`.
