# ledger/tombstones-expire-before-batches

**Showed.** After the retention was made longer and shorter again, retracted batches were listed once more.

**Cause.** A tombstone's expiry was rounded by the retention at the retraction, and its batch's by that at the save.

**Fix.** Since `Upgrade` the floor [cuts no cohort of tombstones](shorter-retention-holds-new-batches.md) either. An epoch that format 3 has sealed lasts until its newest time is below the floor.

**Test.** `given_up::a_tombstone_expires_with_its_batch`, in the suite `queries` of `node`.

**Cost.** None.
