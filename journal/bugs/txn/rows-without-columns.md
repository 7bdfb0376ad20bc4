# txn/rows-without-columns

**Showed.** On the PostgreSQL port, `SELECT FROM readings` gave no rows and no error, though the table had some.

**Cause.** An answer without columns was taken for that of a statement which gives no rows.

**Fix.** The port refuses such a query. Within `EXISTS` and over HTTP it is answered as before.

**Test.** `postgres::drivers::rows_without_columns_are_not_taken_for_no_rows` in `end_to_end`.

**Cost.** None.
