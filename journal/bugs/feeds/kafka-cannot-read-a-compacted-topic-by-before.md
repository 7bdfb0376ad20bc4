# feeds/kafka-cannot-read-a-compacted-topic-by-before

**Found by** an independent check of the consumer's repair.

**Showed.** With `--whole-before`, a compacted topic stopped the consumer after its first round, with the advice to read it into an empty table, which it was doing.

**Cause.** A gap passed only within `min.compaction.lag.ms`, which is 0 by default.

**Fix.** Kafka removes a key's earlier records first, so a gap that is older than the table's first read can hide no deletion of a saved row. The consumer lists those gaps before it reads a partition for the first time, and lets them pass. Later gaps still need the setting, which the message now names as the way in. It costs a second reading of the topic, and 16 bytes for each gap, up to 256 MiB. The list is not stored, so a first run that is interrupted has to begin again.

**Test.** The case, and `a_gap_that_is_older_than_the_table_is_harmless` in `tests/kafka/messages.py`.
