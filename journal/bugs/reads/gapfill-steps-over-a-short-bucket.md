# reads/gapfill-steps-over-a-short-bucket

**Found by** an independent check of what SQL clients get.

**Showed.** Where a change of the clocks cut a bucket short, every later bucket came twice.

**Cause.** Buckets were found by steps of half the width, and a group that matched none was taken for one beyond the range.

**Fix.** Gaps are [filled in the typed plan](../../filling-gaps.md). Each group steps through the grid up to its successor's time, and looks back for a bucket that it has passed over. It costs nothing.

**Test.** The case, and `filled_gaps_are_those_of_a_loop_over_the_buckets`.
