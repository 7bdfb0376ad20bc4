# tools/verify-wide-miss

**Showed.** A distinct count of 10 was falsified to 1,000,010 in one of three groups, and `verify` exited with 0.

**Cause.** Any one miss was put down to chance, however wide.

**Fix.** A count below half or above twice its bound is a mismatch. One quantile among several may still miss by any amount; it is then printed as out of bound.

**Test.** `tests::estimates_must_keep_their_bounds` in `tallyfold-verify`.

**Cost.** None.
