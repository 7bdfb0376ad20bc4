# upgrades/restored-update-outlives-a-retraction

**Showed.** An [independent check](../../checks/third-check-of-the-last-mends.md) found it. `02dc40cf` updated or rewrote all rows of a table without a key. After a restore, a batch's retraction was confirmed, and its 20,001 rows stayed. A backup from after `finalize` does the same. With three rows, or without a restore, it is a 409.

**Cause.** Such an update was [recorded as a truncation](../known/earlier-update-outlives-a-retraction.md), and a backup lists a truncated batch like a retracted one.

**Fix.** A backup now marks each removed batch whose rows are known to be gone: one that was retracted, or truncated after `finalize`. The mark is a reserved value of its replacement, so no format changes. A restore also marks those of formats 1 and 2, whose releases had no `UPDATE`. The retraction of a restored batch without the mark is a 409 while the table has a batch that may hide its rows' origins. That also covers tables that `02dc40cf` has restored.

A first fix also marked a removed batch that follows one which counts in its file, since a truncation would have taken both. That was wrong, and its test failed in one run of 24: a restore keeps no order, so the next backup may list an updated batch last.

**Test.** The case, and `no_retraction_is_confirmed_of_a_batch_whose_rows_an_earlier_release_has_updated` in `end_to_end`.

**Cost.** If such a table has rows from any statement of `02dc40cf`, the 409 also meets a batch that was truly truncated before `finalize`, or that a backup of `02dc40cf` lists as retracted. That [breaks P31](restored-retraction-cannot-be-repeated.md). Such a retraction lists all the table's batches. The first backup after the upgrade writes those files again that list a retracted batch.
