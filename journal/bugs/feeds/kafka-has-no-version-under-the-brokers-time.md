# feeds/kafka-has-no-version-under-the-brokers-time

**Found by** an independent check of the consumer's repair.

**Showed.** For a topic with `LogAppendTime`, each refusal of a version's source advised one that was refused too.

**Cause.** `@offset` was refused even for one partition, where it is in order.

**Fix.** `@offset` is a version while the table has read one topic with one partition. The consumer stops at a record of any other partition. With several partitions and the broker's time, the message names a table without a version column, which is what that costs.

**Test.** The case, and `a_table_in_which_a_deletion_would_not_count_is_refused_at_once` in `kafka/decoder/mapping_tests.rs`, and `an_envelope_needs_a_table_in_which_a_deletion_counts` in `tests/kafka/messages.py`.
