# upgrades/upgrade-respells-a-fill-wrongly

**Found by** an independent check of [the respelling of older fills](upgrade-retypes-a-fill.md), which had caused a part of it.

**Showed.** Six rare forms in a `USING` of 0.6 gave other values after the upgrade, or an error.

**Cause.** The respelling made an `IN` of `= ANY` over rows, which 0.6 had compared as records. It missed lists in brackets and in casts. And its 0 for a tiny number had no places.

**Fix.** Rows are left alone there, a list is first brought into the one form that the planner uses too, and a tiny number goes through a double as it did.

**Test.** The case, and `an_older_fill_keeps_its_meaning`.
