# inputs/kafka-saves-debeziums-placeholder

**Showed.** Debezium writes `__debezium_unavailable_value` for a long value that an update has not changed, and that word replaced the value (P55). Under `--ignore-extra-fields`, its flattened deletion replaced a reading with 0.

**Cause.** Every record was taken for a whole row.

**Fix.** `kafka/changes.rs` makes both bad records. The placeholder is sought in the decoded rows, so in every format, as a whole value and in each of its spellings. A deletion is known by `__deleted`, by `__op`, or by `op` beside a path through `before` or `after`. It is still saved if a column keeps its mark, for a view to filter.

**Test.** The case, `connectors/kafka-saves-a-deletion-as-zeros`, and two tests in `kafka/decoder/tests.rs`.

**Cost.** A placeholder or a mark that has been configured under another name is not known.
