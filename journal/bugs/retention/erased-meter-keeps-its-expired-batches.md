# retention/erased-meter-keeps-its-expired-batches

**Showed.** An independent check of [that fix](../keys/erased-meter-keeps-its-expired-rows.md) deleted a former customer, whose batches had all expired whole. The rows stayed in files that younger batches shared.

**Cause.** A `DELETE` that found no row began a round of erasure only if the watermark had cut a batch.

**Fix.** It does so in any table whose watermark has risen since the last `DELETE`. Where no batch is cut, the ledger records a deletion that matches nothing, since a row below the watermark may still count there.

**Test.** The case, and `years::a_delete_erases_the_batches_that_have_expired` in the node's `queries`.
