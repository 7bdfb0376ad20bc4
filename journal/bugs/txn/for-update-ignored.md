# txn/for-update-ignored

**Showed.** Two transactions each added 10 to 100 under `FOR UPDATE`, and left 110.

**Cause.** Nothing looked at the locking clauses of a query.

**Fix.** They are refused with 0A000, which points to `SERIALIZABLE`.

**Test.** `postgres::sessions::a_clause_or_a_parameter_that_is_not_carried_out_is_refused` in `end_to_end`.

**Cost.** An ORM that locks rows gets an error.
