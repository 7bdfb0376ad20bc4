# promises/gap-fill-doubles-a-skipped-hour

**Found by** an independent check of the promises.

**Showed.** Wall-clock hours of Tokyo, in a session in Berlin, had 03:00 twice on the night when Berlin skips 02:00.

**Cause.** Every bucket was cast to an instant in the session's zone.

**Fix.** Gaps are [filled in the typed plan](../../filling-gaps.md), on the clock of the time itself. It costs nothing.

**Test.** The case, and `filled_gaps_are_those_of_a_loop_over_the_buckets`.
