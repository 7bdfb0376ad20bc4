# record/expiry-fails-a-query-before-its-first-row

**Found by** independent checks of queries and of retention.

**Showed.** A count over a join got a 503 if an expiry fell within it, 23 times in 1,626. An `UPDATE` in a transaction got 58000, twice in 3,000.

**Cause.** A stream turned `Expired` into `Unavailable` at its source, as though its rows had gone to a client. But its reader may be a small side, a subquery, a step at the gateway or a write, which can all begin again.

**Fix.** The error stays `Expired` within the gateway, and a run lasts until its first row, so the query begins again. Only the answer's own stream translates it: for a client to a retryable 503, and for a write to a serialization failure, after which the statement reads again unless its snapshot is fixed.

**Test.** The case, and `streams::a_query_that_has_sent_no_row_begins_again_after_an_expiry` in the node's `queries`.

**Cost.** `DECLARE` waits for its cursor's first row.
