# feeds/load-splits-a-shared-time-between-hours

**Found by** an independent check of `load`.

**Showed.** Two rows of a meter that were both received at 02:05 got two instants, and three were refused.

**Cause.** No two rows of a series could share an instant in any column, which holds only for the time of the key.

**Fix.** Beside the key's time, equal times in a row keep their hour until their clock turns back. If the key's times are whole hours apart, as with the ends of intervals, both readings fit, so it takes `--series` or an offset.

**Test.** The case, and `a_time_beside_that_of_the_key_may_be_shared`.
