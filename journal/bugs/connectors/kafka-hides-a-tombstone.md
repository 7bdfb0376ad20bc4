# connectors/kafka-hides-a-tombstone

**Showed.** An independent reading of the promises found that a tombstone leaves its key counting in a keyed table, and is no dead letter (P55).

**Cause.** The reader passed over every record without a value, as was right before tables had keys.

**Fix.** For a keyed table it is a dead letter. Without a table for those it is still passed over and counted as `empty`, since to stop would break consumers that follow the documents. To delete the key would be a new feature.

**Test.** `a_tombstone_for_a_keyed_table_is_a_dead_letter` in the Kafka suite.
