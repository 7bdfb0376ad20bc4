# sql/first-match-with-an-offset-doubles-rows

An independent check found this before the feature was released.

**Showed.** A subquery with a range and `LIMIT 1 OFFSET 1` doubled outer rows if its sort key had ties.

**Cause.** Its two `lag` calls were two steps, which took the ties in different orders.

**Fix.** They share one step.

**Test.** Its case.
