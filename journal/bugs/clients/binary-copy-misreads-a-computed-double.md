# clients/binary-copy-misreads-a-computed-double

**Showed.** A review of [the fix for declared columns](binary-copy-takes-an-integer-for-a-real.md) found that a double made by `CREATE TABLE AS` still read a large 32-bit integer as a `REAL`.

**Cause.** A query's result does not say whether a column is a `REAL`, so no new column was marked as a double.

**Fix.** `typing/reals.rs` follows each column to its tables and casts, by PostgreSQL's rules. Only one that may be a `REAL` there stays unmarked. That includes the copy of a double from before version 11, and a value that a `LATERAL` subquery only hands on.

**Test.** The case, and `a_column_that_a_query_makes_takes_a_binary_real_only_if_postgresql_has_one` in `end_to_end`.
