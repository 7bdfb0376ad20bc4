# ledger/lost-overtaken-by-a-seal

**Showed.** `tallyfold cluster give-up` failed now and then with "batches were sealed while they were being listed", and so did the end-to-end test of it.

**Cause.** `find_lost` chose a stretch by one view of the ledger, waited for inventories, and read the records by a later view, in which they had been sealed.

**Fix.** A stretch that a seal has overtaken is looked at again, from a fresh view.

**Test.** `a_seal_that_overtakes_the_search_for_lost_batches_does_not_fail_it`, in the ledger's suite `cluster`.

**Cost.** None.
