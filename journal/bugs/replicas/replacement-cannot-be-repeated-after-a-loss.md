# replicas/replacement-cannot-be-repeated-after-a-loss

**Found by** an independent check of the fix of resent-batch-undoes-a-correction.

**Showed.** After a give-up and an erasure, the repeat of a saved replacement got a 503 for good. No release had it.

**Cause.** Such a replay makes no copy, so the search for rivals failed before anything had seen that the batch was saved.

**Fix.** That is looked at first.

**Test.** `a_resent_batch_is_a_duplicate_without_a_search_for_rivals`.

**Cost.** None.
