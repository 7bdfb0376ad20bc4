# reads/barrier-quotes-anothers-value

**Found by** the author of [an earlier fix](barrier-computes-a-column-on-others-rows.md), from reading, and then tried on a node.

**Showed.** A barrier view had `code::INT` in its `WHERE`, its `ON` or a subquery. A supplier was told `"PIN-2" is not a valid INT`, of another's row. With the cast in a join's key or below an aggregate, `WHERE meter = 3` chose whose code was quoted.

**Cause.** The gateway took the details out of every error of such a query but those of values, since only the reader's own rows were thought to cause them.

**Fix.** Those lose their details too, and keep their code and SQLSTATE. So a supplier is no longer told which of its own values has failed. An admin can run the query to see that.

A view that fails on a row still fails, and a reader's comparisons may spare it that row, as in PostgreSQL. So the failure itself can tell of such a row. To end that, no comparison could pass a view with any cast or sum in a condition, and its lookups would read whole tables. That was not done.

**Test.** `a_view_that_fails_on_the_row_of_another_quotes_none_of_it`.
