# operator/retraction-revives-a-filled-columns-null

**Showed.** Under `02dc40cf` a keyed table gained a column with a default, which later became `NOT NULL` over a superseded NULL. After `finalize`, a retraction brought that NULL back, as it would have there.

**Cause.** The search for forbidden rows [leaves such columns out](finalize-bars-all-retractions.md), since it cannot tell that NULL from those before the fill.

**Fix.** Open. The search would have to begin at the fill's snapshot. It is also [not resumed](earlier-table-revives-a-forbidden-row.md) if its gateway stops, which has no case.

**Test.** The case in `tests/promises/upgrades`, which is expected to fail.
