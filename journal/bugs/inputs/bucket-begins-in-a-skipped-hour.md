# inputs/bucket-begins-in-a-skipped-hour

**Showed.** Days from 00:15 in Amman, whose clocks skipped that time, cut 24 hours into three buckets. A start that the clocks repeat, such as Havana's midnight, cut its day in two as well.

**Cause.** The rule that keeps a repeated hour two gave the first rows of such a bucket an earlier start than the rest.

**Fix.** `zoned_bucket`, from version 12 on. [The journal](../../buckets-across-changes.md) says why the former function stays.

**Test.** The case, `upgrades/upgrade-mends-a-views-bucket`, and `script::time_bucket` in `queries`.
