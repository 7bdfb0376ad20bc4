# operator/finalize-bars-all-retractions

**Showed.** A keyed table had gained or retyped a `NOT NULL` column. After `finalize`, and since `ed60fc49` after a restore, none of its batches could be retracted. An independent check of the fixes found it.

**Cause.** The search for superseded rows that break a constraint took the NULLs from before the fill for such.

**Fix.** It leaves out the `NOT NULL` of columns that may have been filled. If `02dc40cf` made such a column `NOT NULL` only later, over a superseded NULL from after the fill, a retraction can still bring that back, as it could there.

**Test.** The case in `tests/promises/upgrades`, and backups/restore-bars-all-retractions. Only `02dc40cf` makes such a table, so no Rust test has one.
