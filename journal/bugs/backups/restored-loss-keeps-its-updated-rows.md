# backups/restored-loss-keeps-its-updated-rows

**Showed.** An independent check of the fixes to restores found it. After a restore, a given-up batch's retraction is a 404, and the rows that an `UPDATE` had moved count on (P31, P54).

**Cause.** The [search for them](../ledger/given-up-batch-keeps-its-updated-rows.md) begins with the batch's record, which a backup lacks.

**Fix.** The search needs only the identity, which a backup notes as lost. Without a record it lists all batches that may be later, and takes those that name it as their origin. That also mends a batch whose manifest is lost.

**Test.** The case, `a_restored_loss_is_retracted_with_its_moved_rows` and `so_it_does_without_the_manifest`.
