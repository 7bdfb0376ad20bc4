# ledger/give-up-swallows-other-rows

**Showed.** Other rows under the identity of a batch that was retracted and given up were confirmed as a duplicate, and not saved.

**Cause.** The verdict came from the tombstone, which has no digest.

**Fix.** It comes from the batch's own record while the ledger or a manifest has one. Otherwise any rows get a 409.

**Test.** `given_up::removed_batches_stay_removed` and `removed_batches_stay_removed_without_manifests`, in the suite `queries` of `node`. `losses::retracted_batches_stay_retracted_when_they_are_given_up` now takes a 409 where the digest is gone.

**Cost.** A true retry of such a batch gets a 409 if its epoch was given up whole.
