# feeds/kafka-deletes-a-key-of-fillers

**Found by** an independent check of the connectors.

**Showed.** With a table keyed by `(id, ts)` and a source keyed by `id`, a deletion was saved for 1970, and the row went on counting.

**Cause.** Debezium's `before` was trusted, although it has fillers outside the source's key.

**Fix.** Kafka's key names the row, so such a topic stops at its first record. `--whole-before` has `before` name it instead. It costs those sources a flag.

**Test.** The case, and `before_names_a_row_only_if_it_is_said_to_be_whole` in `kafka/decoder/mapping_tests.rs`.
