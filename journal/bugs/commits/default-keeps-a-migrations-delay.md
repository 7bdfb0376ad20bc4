# commits/default-keeps-a-migrations-delay

**Found by.** An independent check of commits.

**Showed.** A default of `statement_timestamp()` that was set three seconds into a transaction put every later row three seconds ahead.

**Cause.** The statement's delay is written into its text, and `ALTER TABLE` kept that text.

**Fix.** The defaults of an `ALTER TABLE` are left as they were written, like those of a `CREATE TABLE`.

**Test.** `postgres::statements::a_default_keeps_no_delay_of_the_statement_that_set_it` in `end_to_end`.

**Cost.** None.

**Left.** A default that was stored with a delay keeps it until it is set again.
