# reads/barrier-with-a-failing-call-answers-guesses

**Found by** the author of [an earlier fix](barrier-quotes-anothers-value.md), from reading, and later tried on a node.

**Showed.** A barrier view's condition failed on another supplier's row, in a call such as `chr`, `format`, `~`, `LIKE`, `make_date` or a time plus an interval, or in the `sum` of a `HAVING`. `WHERE kwh = 77` then failed and `WHERE kwh = 76` did not, so guesses found that row's values. With any failing view, `LIMIT 1` and `EXISTS` told which of the reader's own rows were stored before it.

**Cause.** The test of whether a view can fail listed what fails, and took all else for safe. And a scan without an order ends once it has enough rows.

**Fix.** The test now lists what is safe, and all else counts as failing. That is comparisons, widening casts, counts, extremes, ranks, sums of up to 19 digits, and a few calls of one text or time with constants. It also looks beneath a view's `LIMIT` and `DISTINCT ON`. A reader's `LIMIT` no longer ends the scan of a view that can fail.

So a reader's conditions prune no scan of a view whose conditions have any other call, and a `LIMIT` on such a view takes as long as a count. A view that fails on a row still fails, for every supplier.

**Test.** The case.
