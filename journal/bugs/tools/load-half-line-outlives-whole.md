# tools/load-half-line-outlives-whole

**Showed.** The half line `2,` was saved with NULL for its time. The whole line was older than the retention. `load` called it too old, exited with 0, and left the half in the table for good.

**Cause.** The replacement was refused as expired, which was counted as for any batch.

**Fix.** The half is then retracted.

**Test.** `load::again::half_of_a_row_that_has_expired_is_neither_saved_nor_kept`, end to end.

**Cost.** None.

**Attack.** An independent check read it and found nothing. The retraction takes the right `remove`, as the replacement does.
