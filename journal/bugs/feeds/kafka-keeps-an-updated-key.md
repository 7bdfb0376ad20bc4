# feeds/kafka-keeps-an-updated-key

**Found by** an independent check of the connectors.

**Showed.** An update that changed a column of the table's key left both rows counting.

**Cause.** Only `after` was read, and Kafka's key, which had not changed, was not the table's.

**Fix.** Such a topic stops at its first record. With `--whole-before` the update deletes the old key in the same batch. It costs those sources a flag.

**Test.** The case, and `before_names_a_row_only_if_it_is_said_to_be_whole` in `kafka/decoder/mapping_tests.rs`.
