# txn/stale-statement-sticks

**Showed.** After `ADD COLUMN`, a prepared `SELECT *` failed for ever in asyncpg and JDBC.

**Cause.** Both prepare again only if the error names the routine `RevalidateCachedQuery`. JDBC failed earlier, on its formats.

**Fix.** The columns are compared before the formats, and the error names that routine.

**Test.** `postgres::drivers::a_statement_whose_columns_have_changed_must_be_prepared_again` in `end_to_end`.

**Cost.** None.
