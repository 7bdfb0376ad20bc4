# replicas/forgotten-delete-costs-other-batches

**Found** while mending [a forgotten retraction](forgotten-erasure-costs-other-batches.md).

**Showed.** The ledger forgot a `DELETE` that had trimmed one batch. All 21 batches were given up, although 20 had been trimmed only by an earlier and remembered one.

**Cause.** A trimmed digest did not say which deletion had made it.

**Fix.** From version 11 on, a digest has a date: the last `DELETE` that took rows from its batch. A folder under `set-aside` gives back every copy whose date the ledger remembers.

The date stands before the digest's positions, behind a byte with which those never begin. So segments, logs and the three messages keep their layouts, and old digests read as undated.
It is in neither the hash nor the agreement between replicas. Otherwise a replica that trimmed a batch just after `finalize` could never agree with two that did so just before.

A `DELETE` that was erased before `finalize` has left no dates. If the ledger forgets such a one, its folders still give back only whole batches.

**Test.** The case, and `a_forgotten_deletion_costs_only_the_batches_that_it_has_trimmed`.

**Cost.** About ten bytes for each partly erased batch.
