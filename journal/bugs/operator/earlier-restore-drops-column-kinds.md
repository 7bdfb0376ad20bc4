# operator/earlier-restore-drops-column-kinds

**Found by** an independent check of the operator's tools.

**Showed.** The `restore` of 0.6 took a backup with a `REAL` column or a stored wall-clock time, exited with 0, and dropped what marks those columns. Comparisons and conversions then gave other answers.

**Cause.** The manifest kept format 6, whose readers pass over unknown fields.

**Fix.** A backup that needs version 13 has format 7, which 0.6 refuses. Any other keeps format 6.

**Test.** `upgrades/earlier-restore-drops-column-kinds`, and `a_backup_that_the_release_before_would_misread_has_a_format_that_it_refuses`.
