# tools/verify-estimates-of-two-rows

**Showed.** `SELECT approx_median(n), approx_median(-n) FROM t GROUP BY k` passed with the second values of two rows swapped. So did one row's top-k list given twice, and estimates in the wrong order above an inner `LIMIT` that cuts a tie.

**Cause.** Among rows that no exact column and no order tells apart, each column of estimates was matched by itself. And where ties leave a choice, a differing exact value was reported as not checked, but a differing estimate was forgotten.

**Fix.** Each such row must also have all its estimates from one true row, which no other row has. That is a bipartite matching, and a row that is left over counts as a miss.
The ranges of a row come from three runs, and are put together by their order. If that order is in doubt, or the search takes too long, `verify` says so and exits with 3. So it does for estimates that only a tie excuses.

**Test.** `the_estimates_of_a_row_must_all_be_those_of_one_true_row` and `estimates_that_only_a_tie_could_excuse_are_not_called_verified` in `tallyfold-verify`.

**Cost.** An answer with tens of thousands of rows that are told apart only by their estimates may be checked only in part. Selecting the key avoids that.
