# retention/late-rows-make-an-update-time-out

**Found by.** An independent check of the fixes of transactions.

**Showed.** An `UPDATE` of 1,095 daily batches, each with a few late rows, ran into its timeout. No release had this.

**Cause.** All steps overlapped, so each chunk made a query for each day.

**Fix.** A long update reads the late rows of each step once, and keeps the hashes of up to a million.

**Test.** Its case for the speed, and `lifetimes::a_long_update_finds_the_same_lifetimes` in `queries`.

**Cost.** One query for each step.
