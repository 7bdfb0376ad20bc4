# feeds/kafka-deletes-a-key-of-the-tombstones-time

**Found by** an independent check of the consumer's repair.

**Showed.** With a column of the primary key from `@timestamp`, a tombstone marked a row that never existed, and the true one counted.

**Cause.** A row and its own key agree on the record's time, so their comparison never failed.

**Fix.** `--envelope` refuses at the start a primary key that reads `@timestamp` or `@offset`. Such a table needs another key.

**Test.** The case, and `a_table_in_which_a_deletion_would_not_count_is_refused_at_once` in `kafka/decoder/mapping_tests.rs`.
