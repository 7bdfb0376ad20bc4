# txn/change-after-503

**Showed.** A `TRUNCATE` over HTTP got a retryable 503, and emptied the table.

**Cause.** Changes other than `INSERT` committed under the plain timeout of their statement.

**Fix.** They all commit in `Statement::commit`, and `Error::at_commit` calls any outcome but a refusal `in_doubt`, as for transactions.

**Test.** `a_lone_change_that_may_yet_commit_is_not_called_retryable` in `queries`.

**Cost.** Such a statement gets 500 `in_doubt` where it got a 503.
