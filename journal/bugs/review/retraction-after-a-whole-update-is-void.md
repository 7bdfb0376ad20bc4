# review/retraction-after-a-whole-update-is-void

**Found by.** An independent check of the core, and a test of the fix below.

**Showed.** After a statement had rewritten all of over 4,096 rows of a table without a key, a retraction got a 200 and removed nothing.

**Cause.** The removal of the old rows was recorded as a truncation, which ends every earlier batch.

**Fix.** An update's removal is never a truncation, and the retraction [takes the rewritten rows](../../retracting-updated-batches.md).

**Test.** `removals::equal_rows_of_two_batches_are_retracted_apart` in `queries`.

**Cost.** The old rows are erased by rewriting their files. It needs version 11.
