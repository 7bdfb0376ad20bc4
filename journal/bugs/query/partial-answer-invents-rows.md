# query/partial-answer-invents-rows

**Showed.** A partial answer to `NOT EXISTS` listed, as exact, a row that the complete answer has not.

**Cause.** A partition was left out of every fragment alike, and nothing knew where a missing row makes one appear.

**Fix.** The planner notes the tables that stand under an anti-join, `EXCEPT`, the optional side of an outer join, or any subquery but a plain `IN`, a plain `EXISTS`, or an uncorrelated value that is only shown, with no condition or join above it. If a partial answer lacks batches of one, no column is called exact, and it has the caveat `picked_by_partial_data`. So has one whose rows a total picks, as in `HAVING`. The rows are still those of the batches in reach, so `LIMIT` and `DISTINCT ON` take the first of those, [and say so](partial-limit-says-nothing.md).

**Test.** `caveats::rows_that_missing_ones_could_refute_are_not_exact` in the node's `queries` suite.

**Cost.** `tallyfold verify` does not check the columns of such an answer.
