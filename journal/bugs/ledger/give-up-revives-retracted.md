# ledger/give-up-revives-retracted

**Showed.** A retry brought a retracted batch back once the manifest of its tombstone was lost and given up. Where only those manifests were lost, the table could never be listed again (ledger/lost-tombstones-unlistable).

**Cause.** Tombstones were sealed onto the very workers whose loss a give-up is about.

**Fix.** Tombstones are no longer sealed. For those that format 3 has sealed, a hit in the identity filter within a given-up epoch gets a 409.

**Test.** `given_up::removed_batches_stay_removed_without_manifests` and `manifests_are_made_again_after_removals_and_expiry`, in the suite `queries` of `node`. `tombstones_leave_the_ledger_once_erased_and_still_count` is now `tombstones_stay_…`, and demands that they have no manifests.

**Cost.** The ledger keeps a record for each retraction until its batch expires.
