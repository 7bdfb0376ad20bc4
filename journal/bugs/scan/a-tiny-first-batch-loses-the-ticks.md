# scan/a-tiny-first-batch-loses-the-ticks

**Showed.** In a profile of `bench --variant corrected`, scans computed the hour of each row of some blocks, instead of once for each tick. No answer was wrong.

**Cause.** A block gives up a time for each tick if its times have too few rows each. That was judged after every batch, by the rows so far. So the day of one moved meter,
which arrives as a batch of its own, decided for the whole block if it came first.

**Fix.** From version 12 on, the times so far are compared with at least 131,072 rows, or with all rows of the block.

**Test.** `a_block_that_begins_with_one_meters_day_still_has_a_time_for_each_tick` in the codec crate.
