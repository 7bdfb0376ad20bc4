# operator/retraction-revives-a-filled-columns-null

**Showed.** Under `02dc40cf` a keyed table gained a column with a default, which later became `NOT NULL` over a superseded NULL. After `finalize`, a retraction brought that NULL back, as it would have there.

**Cause.** The search for forbidden rows [left such columns out](finalize-bars-all-retractions.md), since it could not tell that NULL from those before the fill.

**Fix.** The search begins at the last fill's snapshot, for every constraint. Earlier rows never count again. A stream already asks for ranges of snapshots, so no message changes. That also replaces the second pass over the successors of batches, which gave up beyond 16,384 of them.
The search is still [not resumed](earlier-table-revives-a-forbidden-row.md) if its gateway stops, which has no case. Another `finalize` repeats it.

**Test.** The case in `tests/promises/upgrades`, and `only_a_null_from_after_a_fill_bars_retractions` in `queries`.
