# connectors/load-doubts-a-last-comma-and-guesses-a-point

**Showed.** A file with tabs had `1.234`, and ended in `12,5` without a line break. `load` saved the first a thousand times too small, and stopped at the second. `02dc40cf` saves both rightly.

**Cause.** `numbers::evidence` leaves the open last number out. The mark is then `Unknown`, which reads a point as the decimal mark unless the file has semicolons.

**Fix.** If only that last number shows a comma, the mark is in doubt, whatever the delimiter.

**Test.** The case, and `a_number_that_may_be_unfinished_settles_no_other`.
