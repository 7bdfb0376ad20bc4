# ledger/lost-tombstones-unlistable

**Showed.** With the manifests of 12 erased retractions gone on all replicas, the table could never be listed again.

**Cause.** Tombstones were sealed.

**Fix.** They no longer are: see ledger/give-up-revives-retracted. If every copy of a manifest of tombstones that format 3 has sealed is gone, nothing is left to make it from.

**Test.** `given_up::manifests_are_made_again_after_removals_and_expiry`, in the suite `queries` of `node`.

**Cost.** See there.
