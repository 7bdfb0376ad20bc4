# retention/idle-steps-bar-late-rows

**Showed.** By an independent reading, a table that expires by row refused late rows under a longer retention, though they were younger than all that had expired.

**Cause.** Its watermark rose at every step, since a shard's zone map still spans the expired rows.

**Fix.** From version 11 it rises only while a batch that has not expired begins below the limit.

**Test.** `expiry::a_step_that_takes_no_row_bars_no_late_one` in the node's `queries`.
