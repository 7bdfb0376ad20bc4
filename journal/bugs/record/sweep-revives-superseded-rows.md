# record/sweep-revives-superseded-rows

**Found by** an independent check of what clients saw under faults.

**Showed.** A keyed batch with superseded rows was retracted, a node restarted, and an earlier `DELETE` was erased. `as_of` then counted 200 rows for 100 keys, and a view that followed the retraction afterwards subtracted those rows twice.

**Cause.** The sweep drops the marks of the rows that its search does not find. It reads at the snapshot that is being erased, but searched through the resolver's index of recent keys. After a restart that index is made at the newest snapshot, without the batches that are retracted by then.

**Fix.** The sweep searches without the index, and only for the keys whose times a removal may have touched. It so opens every logged batch of a page that has such a time, once for each erasure. Lists of the earlier formats are [worked out again](../../healing-lists-and-rollups.md).

**Test.** The case, and `keyed::marks::an_erasure_leaves_the_marks_of_a_batch_that_was_retracted_later_and_before_a_restart`.
