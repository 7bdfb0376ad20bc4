# intake/kafka-takes-compaction-for-a-loss

**Showed.** An independent check of the tools' fixes had compaction take the last record that was read, and then turned compaction off. The consumer stopped. No release had this.

**Cause.** A missing record was judged by the topic's present settings.

**Fix.** It proves a loss only if [something else](../../kafka-fingerprints.md) is found at its offset.

**Test.** The case, and `a_compacted_topic_has_gaps` in the Kafka suite.
