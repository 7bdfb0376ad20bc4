# review/replaced-batch-keeps-its-updated-rows

**Found by.** An independent check of the write path.

**Showed.** After an `UPDATE` of one row of a table without a key, its batch was replaced or retracted with a 200, and that row still counted.

**Cause.** The update moves the row to a batch of its own, and left no mark.

**Fix.** The new batch's identity names the old one, and is retracted with it, also after a restore. See [the design](../../retracting-updated-batches.md). A first fix refused such retractions, which broke P6.

**Test.** `removals::a_retraction_takes_the_updated_rows_of_its_batch` and the four after it, in `queries`. The case tools/restored-batch-keeps-its-updated-rows has the restore.

**Cost.** It needs version 11, so rows that were updated before `finalize` stay.
