# store/old-erasure-tied-to-a-new-era

**Showed.** By reading, in an independent check of [the judging by eras](removal-before-the-stop-passes-for-remembered.md). A table has had an erasure before the upgrade. The voters go back to copies from before the upgrade, and the loss is accepted.
No batch from before that erasure would then come back from `set-aside`, though the ledger remembers the erasure.

**Cause.** A store recorded a removal from before the upgrade under the first era that was drawn, and such a ledger has forgotten that era.

**Fix.** It is recorded under era zero. That era vouches only through the last removal that the ledger lists from it, since its last entries may be blank ones of the new version.

**Test.** `a_ledger_that_goes_back_to_before_the_upgrade_shares_the_erasures_of_that_time` and `it_shares_no_removal_that_it_has_forgotten`, in the ledger's `rules/eras.rs`. The case `ledger/ledger-from-before-the-upgrade` has such a ledger.

**Cost.** A store that knows only an unfinished erasure of a retraction from before the upgrade gives only whole batches once a later removal is being erased.
