# tools/kafka-added-partition

**Showed.** Records that Kafka had deleted unread from an added partition were passed over in silence.

**Cause.** Any partition without an offset began at its oldest record.

**Fix.** The number of partitions at the first run is kept as an offset, and any later partition begins at 0.

**Test.** `records_that_kafka_has_deleted_are_never_passed_over_in_silence` in `tests/kafka`, since it takes a real broker.

**Cost.** One more offset for each topic.
