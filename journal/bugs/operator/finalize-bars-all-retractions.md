# operator/finalize-bars-all-retractions

**Showed.** A keyed table had gained or retyped a `NOT NULL` column. After `finalize`, and since `ed60fc49` after a restore, none of its batches could be retracted. An independent check of the fixes found it.

**Cause.** The search for superseded rows that break a constraint took the NULLs from before the fill for such.

**Fix.** It [begins at the last fill](retraction-revives-a-filled-columns-null.md).

**Test.** The case in `tests/promises/upgrades`, and backups/restore-bars-all-retractions.
