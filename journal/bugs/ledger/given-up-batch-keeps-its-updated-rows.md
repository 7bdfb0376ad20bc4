# ledger/given-up-batch-keeps-its-updated-rows

**Showed.** An [independent check of operations](../../checks/third-check-of-operations.md) read it in the code. An `UPDATE` moved a batch's row to another partition, and the batch was lost and given up. Its retraction was a 404, and the row went on counting. A producer that then sent all its rows under a new identity had that row twice.

**Cause.** A retraction looked for moved rows only if the batch itself counted.

**Fix.** It looks for those of a given-up batch too, and retracts their batches. A repeat names the snapshot of their tombstones. It is still a 404 if nothing was moved, or if the batch's record is gone, as after a restore or the loss of its manifest. Listings then show the batches with its rows, and each can be retracted.

**Test.** The case, and `given_up::a_retraction_takes_the_updated_rows_of_a_given_up_batch` in `queries`.
