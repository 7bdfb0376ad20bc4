# commits/commit-skips-old-keyed-rows

**Showed.** In an independent check of commits, one transaction made a keyed table with a retention and inserted older rows. Its `COMMIT` succeeded, and the table was empty.

**Cause.** A table has no limit until its commit, so staging saw no old row, and the ledger skipped a keyed batch below the limit.

**Fix.** From version 11 the ledger refuses a row below a limit that the same transaction has set. Other keyed batches are still skipped if they expire on the way, or Kafka's consumer would lose fresh rows with them.

**Test.** The case, and `expiry::a_new_table_refuses_its_transactions_old_rows` in the node's `queries`.
