# backups/restored-loss-keeps-its-updated-rows

**Showed.** An independent check of the fixes to restores found it. After a restore, a given-up batch's retraction is a 404, and the rows that an `UPDATE` had moved count on (P31, P54).

**Cause.** The [search for them](../ledger/given-up-batch-keeps-its-updated-rows.md) begins with the batch's record, which a backup lacks.

**Fix.** Open, and not tried. Listings show the batches that have those rows, and each can be retracted.

**Test.** The case, which CI expects to fail.
