# upgrades/earlier-update-outlives-a-retraction

**Showed.** The retraction of a batch that had been updated before `finalize` was confirmed, and the updated rows stayed. The fix for later updates had left that open.

**Cause.** Such an update has no note of its rows' batches. One of all rows was even recorded as a truncation.

**Fix.** It is a 409 if the batch has lost rows, and a statement from before version 11 both removed rows at its times and added some. After a restore, any batch of such a statement counts, which its producer's name tells. No more can be done: an `UPDATE` left the very records that a `DELETE` and an `INSERT` in one transaction leave, and the retraction must take the rows of the first and spare those of the second.

A batch that a backup lists as removed has [a fix of its own](../backups/restored-update-outlives-a-retraction.md). One thing escapes both: until `finalize`, an update may commit between the check and the retraction, since the ledger's rules must stay those of the older release.

**Test.** The case, upgrades/earlier-insert-bars-later-retractions for a false refusal that an independent check found in the first fix, and `a_batch_of_a_release_without_notes_may_hide_origins` in `tallyfold-model`.

**Cost.** The 409 also follows a `DELETE` or `TRUNCATE` that was committed with an `INSERT` before `finalize`.
