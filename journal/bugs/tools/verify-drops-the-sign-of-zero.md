# tools/verify-drops-the-sign-of-zero

**Showed.** Over a column with −0, `verify` called the right answer to `SELECT min(z)::text` a mismatch, and would pass `0`. So it was with `max`, percentiles, `arg_max` and `array_agg`.

**Cause.** Its aggregates kept one zero, also where they give back one of their values.

**Fix.** Those keep the sign, and take −0 before 0. Keys, ranks and distinct values still have one zero.

**Test.** `a_zero_that_an_aggregate_picks_keeps_its_sign`, in the tests of `verify`.

**Cost.** None.

**Attack.** An independent check read it, and did not break it.
