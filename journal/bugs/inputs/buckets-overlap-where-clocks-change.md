# inputs/buckets-overlap-where-clocks-change

**Showed.** With a width that does not divide a change of the clocks, such as 45 minutes in London or 90 at Troll, a bucket had rows from after the start of another. At Troll the first mend of [skipped starts](bucket-begins-in-a-skipped-hour.md) sent rows to a bucket that was not even adjacent.

**Cause.** A start was computed from the row's own offset, also where the clocks had another at that start. In a repeated hour, the second round's first rows went back to a bucket that the first round had left.

**Fix.** `zoned_bucket` gives the last start at or before the row. [The journal](../../buckets-across-changes.md) says which instants are starts.

**Test.** The case, `script::time_bucket`, and `buckets_follow_each_other_across_every_change_of_the_clocks`.
