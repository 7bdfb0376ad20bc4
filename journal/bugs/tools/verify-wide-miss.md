# tools/verify-wide-miss

**Showed.** A distinct count of 10 was falsified to 1,000,010 in one of three groups, and `verify` exited with 0. So it did for a median of 1,000,000 among values below 300, and for a row that `HAVING` had plainly picked and the answer lacked.

**Cause.** Any one miss was put down to chance, however wide.

**Fix.** After any miss the answer is judged again, by bounds four times as wide: 8% of a count, rounded up, and 4% of rank. A miss of those is a mismatch. For a quantile its chance is below 10^-20 by the bound in `quantiles.rs`, and for a count it is over ten standard deviations.

**Test.** `no_chance_excuses_a_wide_miss` and `estimates_must_keep_their_bounds` in `tallyfold-verify`.

**Cost.** An answer with a miss is recomputed twice. A narrow miss among several estimates still passes, as one in a hundred may by the promise.
