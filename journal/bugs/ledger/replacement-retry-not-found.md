# ledger/replacement-retry-not-found

**Showed.** The retry of a replacement got a 404 once the replaced batch had expired and the retention was `forever`.

**Cause.** Whether the old batch might have expired was guessed from the present retention.

**Fix.** It is judged by whether the table's floor has ever risen, or it has had a loss. A later batch under the old identity changes nothing.

**Test.** `given_up::a_replacement_outlives_the_batch_that_it_replaced`, in the suite `queries` of `node`.

**Cost.** None.
