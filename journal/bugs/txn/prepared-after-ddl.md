# txn/prepared-after-ddl

**Showed.** After a table was made anew, JDBC read 120.5 as 4638179850610278400, and drivers swapped two columns.

**Cause.** Columns were remembered only when a statement, not a portal, was described, and only their types were compared.

**Fix.** A statement remembers the names, types and scales of its first description or run, and refuses a run that differs. Only a client that has the run itself described learns the new columns instead.

**Test.** `postgres::drivers::a_statement_whose_columns_have_changed_must_be_prepared_again` in `end_to_end`.

**Cost.** None.
