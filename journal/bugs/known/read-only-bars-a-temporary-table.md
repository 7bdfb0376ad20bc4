# known/read-only-bars-a-temporary-table

**Found by** the list of known issues.

**Showed.** A `READ ONLY` transaction got a 25006 for a write to a temporary table, which PostgreSQL allows.

**Cause.** The gateway refused every change, whatever its table.

**Fix.** `INSERT`, `UPDATE`, `DELETE`, `MERGE` and `COPY` are allowed if the table that they resolve to is temporary. `TRUNCATE` and all DDL are still refused, as in PostgreSQL. It costs one look at the table's name.

**Test.** The case, and `a_read_only_transaction_writes_only_the_rows_of_temporary_tables` in `end_to_end`.
