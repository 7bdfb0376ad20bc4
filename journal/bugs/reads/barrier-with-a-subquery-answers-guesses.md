# reads/barrier-with-a-subquery-answers-guesses

**Found by** an independent check of the late fixes.

**Showed.** A barrier view whose condition has a scalar subquery, or a cast to a decimal, failed only for the right guess of another supplier's value.

**Cause.** The test of whether a view can fail took a scalar subquery for safe, and compared types by their widths in bytes, by which a decimal holds every integer.

**Fix.** A scalar subquery can fail unless it has one row at most, and a cast unless every value fits. A reader's conditions then no longer narrow such a view's scan.

**Test.** The case.
