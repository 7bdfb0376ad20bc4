# reads/gapfill-gives-wall-clock-buckets-as-instants

**Found by** an independent check of what SQL clients get.

**Showed.** Buckets of wall-clock times and dates were instants, so `AT TIME ZONE` converted them the wrong way.

**Cause.** The query was rewritten as text before any type was known, and cast every bucket to `TIMESTAMPTZ`.

**Fix.** Gaps are [filled in the typed plan](../../filling-gaps.md), and buckets have the type that `time_bucket` gives. So a bucket of dates is now a `DATE`.

**Test.** The case, and `filled_gaps_are_those_of_a_loop_over_the_buckets`.
