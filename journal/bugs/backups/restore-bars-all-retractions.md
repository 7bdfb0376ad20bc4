# backups/restore-bars-all-retractions

**Showed.** In an independent check of backups, a keyed table had a `NOT NULL` column retyped or added. After a restore, or after `finalize`, its batches got a 409 on retraction, even those saved after the change.

**Cause.** `hides_a_flaw` finds the rows from before the fill, which are superseded and NULL in the new column, and takes them for forbidden ones.

**Fix.** That of [operator/finalize-bars-all-retractions](../operator/finalize-bars-all-retractions.md).

**Test.** The case, and upgrades/finalize-bars-all-retractions.
