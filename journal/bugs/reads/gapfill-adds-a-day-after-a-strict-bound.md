# reads/gapfill-adds-a-day-after-a-strict-bound

**Found by** an independent check of what SQL clients get.

**Showed.** `WHERE day > '2026-03-01'` gave an empty bucket for 1 March.

**Cause.** A strict bound was moved by a microsecond, also where the time's least step is a day.

**Fix.** Gaps are [filled in the typed plan](../../filling-gaps.md), and each end is the least or greatest value of the time's own type that passes. It costs nothing.

**Test.** The case, and `filled_gaps_are_those_of_a_loop_over_the_buckets`.
