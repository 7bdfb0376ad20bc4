# connectors/kafka-hides-a-tombstone

**Showed.** An independent reading of the promises found that a tombstone leaves its key counting in a keyed table, and is no dead letter (P55).

**Cause.** The reader passes over every record without a value, as was right before tables had keys.

**Fix.** None. For a keyed table it was made a dead letter, and that was undone: `tools/kafka-into-a-keyed-table` demands that tombstones are none, as kafka.md has always said. They are counted as `empty`. To delete the key would be a new feature.

**Test.** The case of this name, which is expected to fail.
