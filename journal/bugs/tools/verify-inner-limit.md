# tools/verify-inner-limit

**Showed.** A right answer over an inner `LIMIT` through ties was called a mismatch.

**Cause.** Only the outermost `LIMIT` was opened.

**Fix.** An inner one is an open choice if it really cuts through rows that tie and differ. See verify-excuses-wrong.

**Test.** `an_inner_limit_through_ties_may_keep_any_of_them` in `tallyfold-verify`.

**Cost.** None.
