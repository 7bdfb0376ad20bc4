# upgrades/restored-update-outlives-a-retraction

**Showed.** `02dc40cf` updated or rewrote all rows of a table without a key. After a restore, a batch's retraction was confirmed, and its 20,001 rows stayed. A backup from after `finalize` does the same. With three rows, or without a restore, it is a 409.

**Cause.** Such an update was [recorded as a truncation](../known/earlier-update-outlives-a-retraction.md), and a backup lists a truncated batch like a retracted one.

**Fix.** Open.

**Test.** The case.
