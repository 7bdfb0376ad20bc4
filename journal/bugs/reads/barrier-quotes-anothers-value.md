# reads/barrier-quotes-anothers-value

**Found by** the author of [an earlier fix](barrier-computes-a-column-on-others-rows.md), from reading, and then tried on a node.

**Showed.** A barrier view had `code::INT` in its `WHERE`, its `ON` or a subquery. A supplier was told `"PIN-2" is not a valid INT`, of another's row. With the cast in a join's key or below an aggregate, `WHERE meter = 3` chose whose code was quoted.

**Cause.** The gateway took the details out of every error of such a query but those of values, since only the reader's own rows were thought to cause them.

**Fix.** Those lose their details too, and keep their code and SQLSTATE. So a supplier is no longer told which of its own values has failed. An admin can run the query to see that.

That left the failure itself: `WHERE kwh = 76` spared the view that row and `WHERE kwh = 77` did not, so guesses found its values. A first try kept conditions above such a view's mark, but zone maps and the scan's coarser levels still dropped the row. Now a view whose conditions, or anything beneath them, may fail has its columns wrapped in a call that no rewrite passes, and a scan tests a condition on them row by row, last. So a reader's filter no longer prunes the scan of such a view: one that parses a text, narrows a number or computes one in or beneath its `WHERE`, `ON` or `HAVING`. Other views plan as before. Until all workers are upgraded, an earlier one still applies such a condition first.

A view that fails on a row still fails, for every supplier. Calls that give a text, a truth value, or a time from times were taken not to fail, and a reader's `LIMIT` could end a scan before that row, until [a later fix](barrier-with-a-failing-call-answers-guesses.md).

**Test.** `reads/failing-barrier-answers-guesses`, and `a_view_that_fails_on_the_row_of_another_tells_nothing_of_it`.
