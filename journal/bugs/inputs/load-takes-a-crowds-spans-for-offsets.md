# inputs/load-takes-a-crowds-spans-for-offsets

**Found by** an independent check of the first fix.

**Showed.** Of two-hour spans from 12,000 meters, sorted by time, 65,536 rows were saved hours off before `load` stopped.

**Cause.** The file's opening had only `00:00-02:00`, and an end that does not move passed for an offset.

**Fix.** An opening with one time leaves any span of up to 12 hours in doubt, so `load` stops before it saves a row.

**Test.** The case, and `an_offset_that_moves_with_the_clock_is_an_end`.
