# feeds/kafka-misses-a-purged-tombstone

**Found by** an independent check of the connectors.

**Showed.** A consumer that had been down for longer than `delete.retention.ms` ended with 0, and a deleted key counted for ever.

**Cause.** Every gap in a log was taken for superseded records.

**Fix.** With `--envelope` the table keeps, for each partition, a time before which all is saved. A gap in a compacted topic stops the consumer if that time is older than `delete.retention.ms`. The time of the last saved record would not do: producers choose it, and a quiet partition's is old although nothing was missed. It costs two requests a round, a commit a minute for each partition, and the right `DescribeConfigs`. The markers of transactions leave gaps too, so a long outage stops such a topic even if nothing was purged.

**Test.** The case, and `a_gap_that_may_have_held_a_tombstone_stops_the_consumer` in `tests/kafka/messages.py`.
