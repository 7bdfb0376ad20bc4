# query/partial-limit-says-nothing

**Showed.** A partial answer to `ORDER BY kwh DESC LIMIT 1`, or to `DISTINCT ON`, had a row that the complete answer has not, and no caveat.

**Cause.** [Only filters](partial-answer-invents-rows.md) counted as picking rows, although a missing row can also push one out of the first places.

**Fix.** `LIMIT` or `OFFSET` after an `ORDER BY`, and `DISTINCT ON`, give a partial answer the caveat `picked_by_partial_data`, also from a subquery. Its columns stay exact, since each row is a true one of the batches in reach.

**Test.** `caveats::rows_that_missing_ones_could_refute_are_not_exact` in the node's `queries` suite. It had demanded no caveat of one such query, and now demands the caveat.

**Cost.** None.
