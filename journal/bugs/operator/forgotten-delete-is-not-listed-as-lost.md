# operator/forgotten-delete-is-not-listed-as-lost

**Found by** an independent check of the operator's tools, as what three of its finds had in common.

**Showed.** After `accept-loss`, a batch from which a forgotten `DELETE` had taken rows was neither taken back nor listed as lost. So the runbook had `set-aside` moved away whenever a partition stayed incomplete, which also gave up each batch that was held up for another reason.

**Cause.** The search for lost batches counted every copy under `set-aside` that had a row left.

**Fix.** It leaves out the copies whose last deletion the ledger has forgotten, so those are listed and nothing has to be moved. It reads no more than before. A copy that was trimmed in the log, or before version 11, is still not told apart, so the runbook keeps the step as a last resort.

**Test.** The case. The story `a_batch_that_an_unfinished_and_forgotten_erasure_has_trimmed_is_not_taken_back` demanded the empty list, and now gives the batch up while its remains are still set aside.
