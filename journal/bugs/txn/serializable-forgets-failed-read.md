# txn/serializable-forgets-failed-read

**Showed.** A `SERIALIZABLE` transaction learnt of a row from a division by zero, rolled back to a savepoint, and committed after that table had changed.

**Cause.** Only an answer said which tables had been read.

**Fix.** A statement notes what it begins to read, and the transaction keeps that if it fails.

**Test.** `postgres::transactions::a_serializable_transaction_remembers_what_a_failed_query_has_read` in `end_to_end`.

**Cost.** None.
