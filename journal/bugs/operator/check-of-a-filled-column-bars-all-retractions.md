# operator/check-of-a-filled-column-bars-all-retractions

**Found by.** A lead of an independent check of the fixes.

**Showed.** `02dc40cf` had filled a keyed table's column whose `CHECK` forbids NULL. After `finalize`, no batch could be retracted (P31).

**Cause.** The search for forbidden rows took the NULLs from before the fill for such. [The first fix](finalize-bars-all-retractions.md) spared only `NOT NULL`.

**Fix.** The search [begins at the last fill](retraction-revives-a-filled-columns-null.md).

**Test.** The case in `tests/promises/upgrades`, and `only_a_null_from_after_a_fill_bars_retractions` in `queries`.
