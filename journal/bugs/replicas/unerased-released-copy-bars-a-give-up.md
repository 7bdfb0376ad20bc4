# replicas/unerased-released-copy-bars-a-give-up

**Found by** reading, in a second check of the replicas' fixes.

**Showed.** A worker died between a batch's copy and its entry, and was replaced. A row of that batch was erased, and the holders then lost their rows. Once the worker was back, the batch was neither taken back nor listed as lost, so the partition never answered again.

**Cause.** A copy that has missed an erasure was discounted only if its worker had the entry, by which it could tell the batch's age.

**Fix.** The ledger knows that age, and discounts a copy without an entry if the batch is older than the last erasure.

**Test.** The case, and `a_replaced_holders_copy_that_has_missed_an_erasure_does_not_bar_a_give_up`.
