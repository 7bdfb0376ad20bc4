# connectors/kafka-hides-a-tombstone

**Showed.** An independent reading of the promises found that a tombstone leaves its key counting in a keyed table, and is no dead letter (P55).

**Cause.** The reader passed over every record without a value, as was right before tables had keys.

**Fix.** The decoder, which knows the table, now decides. For a keyed table a tombstone is a bad record. Elsewhere it is counted as `empty`, as a value of no bytes always is. `tools/kafka-into-a-keyed-table` had pinned the old rule, and now expects a dead letter for each.

**Test.** The case, and `a_tombstone_is_bad_only_for_a_keyed_table` in `kafka/decoder/tests.rs`.
