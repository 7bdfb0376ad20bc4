# upgrades/second-restore-confirms-an-empty-retraction

**Showed.** An independent check of the fixes to restores found it. `02dc40cf` updated all rows. After two backups and restores, a retraction was confirmed and its rows stayed (P28).

**Cause.** The first fix of [restored-update-outlives-a-retraction](restored-update-outlives-a-retraction.md) went by the order of a file's batches, which a restore does not keep.

**Fix.** Nothing goes by that order any more.

**Test.** The case, and that fix's test.
