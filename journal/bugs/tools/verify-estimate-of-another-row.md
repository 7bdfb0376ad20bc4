# tools/verify-estimate-of-another-row

**Showed.** `SELECT approx_median(n) FROM t GROUP BY k ORDER BY k` passed with its rows reversed. With a `LIMIT`, any value between the least and the greatest median of all groups passed.

**Cause.** An estimate was matched to its true row by the exact columns alone, and not by its place in the order. Under a `LIMIT` it was held against the hull of all those rows' ranges.

**Fix.** Rows are also told apart by their sort keys, and each estimate must claim the range of one row. Rows that neither tells apart are [matched as a whole](verify-estimates-of-two-rows.md).

**Test.** `an_estimate_must_be_that_of_its_own_row` in `tallyfold-verify`.

**Cost.** None.
