# txn/read-only-writes

**Showed.** A read-only session sent `; DROP TABLE readings PURGE` by the extended protocol, and destroyed the table.

**Cause.** A write was known by its first word, and only the end of a prepared text was cut.

**Fix.** `Question::is_read_only` refuses whatever is planned as a change, and `COPY FROM`. Semicolons before a prepared statement are blanked.

**Test.** `postgres::sessions::a_read_only_session_changes_nothing_however_a_statement_begins` in `end_to_end`.

**Cost.** None.
