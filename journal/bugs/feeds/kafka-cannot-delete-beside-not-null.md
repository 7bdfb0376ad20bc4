# feeds/kafka-cannot-delete-beside-not-null

**Found by** an independent check of the connectors.

**Showed.** With a `NOT NULL` column outside the key, every deletion became a dead letter, and the exit code was 0.

**Cause.** Nothing tried a deletion's row until one came, and its failure was that of any bad record.

**Fix.** That row is tried at the start and after each `ALTER TABLE`. A deletion that a `CHECK` or a view refuses stops the consumer. It costs such a table a default, or its `NOT NULL`.

**Test.** The case, and `a_table_in_which_a_deletion_would_not_count_is_refused_at_once` in `kafka/decoder/mapping_tests.rs`.
