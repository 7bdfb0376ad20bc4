# ledger/lost-tombstones-unlistable

**Showed.** With the manifests of 12 erased retractions gone on all replicas, the table could never be listed again.

**Cause.** Tombstones were sealed.

**Fix.** They no longer are: see ledger/give-up-revives-retracted. After an upgrade, the leader has the ledger keep the manifests of those that format 3 has sealed. One that was gone on every holder before that cannot be made again.

**Test.** `given_up::manifests_are_made_again_after_removals_and_expiry`, in the suite `queries` of `node`; `upgrade::retractions_that_format_3_has_sealed_outlast_their_manifests`, in `end_to_end`.

**Cost.** See there.
