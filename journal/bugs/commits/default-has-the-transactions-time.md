# commits/default-has-the-transactions-time

**Found by.** An independent check.

**Showed.** In a default and in `CREATE TABLE AS`, `statement_timestamp()` gave the start of the transaction.

**Cause.** Its value was written only into the client's own text.

**Fix.** It is written into every text that is run for the statement.

**Test.** `postgres::stored_values::defaults_and_new_tables_get_the_time_of_their_statement` in `end_to_end`.

**Cost.** None.
