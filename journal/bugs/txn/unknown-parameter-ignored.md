# txn/unknown-parameter-ignored

**Showed.** `POST /v1/query?as_of=N` answered from the newest snapshot, and `DELETE …?dry_run=true` retracted a batch.

**Cause.** Only handlers that take parameters looked at them.

**Fix.** Every route under `/v1` refuses a query string unless it is listed as taking one.

**Test.** `postgres::sessions::a_clause_or_a_parameter_that_is_not_carried_out_is_refused` in `end_to_end`.

**Cost.** None.
