# reads/gapfill-resolves-names-by-spelling

**Found by** an independent check of what SQL clients get.

**Showed.** Three queries grouped, showed or sorted by other columns than they do with `time_bucket`.

**Cause.** The rewrite resolved names and positions by rules of its own.

**Fix.** Gaps are [filled in the typed plan](../../filling-gaps.md), above the aggregate, where keys are columns. It costs nothing.

**Test.** The case.
