# review/replaced-batch-keeps-its-updated-rows

**Found by.** An independent check of the write path.

**Showed.** After an `UPDATE` of one row of a table without a key, its batch was replaced or retracted with a 200, and that row still counted.

**Cause.** The update moves the row to a batch of its own, and left no mark.

**Fix.** Such a retraction gets a 409. See [the design](../../retracting-updated-batches.md).

**Test.** `removals::only_a_batch_that_an_update_has_taken_from_stays` and `no_updated_row_outlasts_a_retraction_beside_it` in `queries`.

**Cost.** It needs version 11. To retract a batch whose times a later update has met takes a lock and a fetch, and so needs a replica of it.
