# backups/restore-forgets-a-tightened-rule

**Showed.** An independent check of backups corrected a keyed row with a NULL, and made the column `NOT NULL`. Retracting the correction is a 409. After a restore it is a 200, and the NULL counts again (3 of 3 runs). A `CHECK` does the same.

**Cause.** A restore gives the table its rules by one plain alteration (`RestoredDeclaration::Rules` in crates/backup/src/declarations.rs), and nothing carries over which batches may no longer be retracted.

**Fix.** The manifest has the snapshot of the bar, and a restore sets it again between the batches before and after that. Such a backup needs a cluster at version 11.

**Test.** tests/promises/cases/backups/restore-forgets-a-tightened-rule.py, and `a_restore_bars_just_the_retractions_that_were_barred`.
