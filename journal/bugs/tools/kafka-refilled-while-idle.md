# tools/kafka-refilled-while-idle

**Showed.** A consumer started at the end of a log, at offset 10, and was paused. Kafka lost the offsets 5 to 9, and filled the log anew up to 13. The consumer woke, went on from 10, and reported nothing.
It also raised the partition's epoch, so no later run noticed the five records that were left out.

**Cause.** [The table's epoch](kafka-refilled-offsets.md) was checked only when reading began. After that the library was trusted to notice a loss, but it goes by the epoch of the last record that it has read, and it had read none.

**Fix.** Before the writer raises a partition's epoch, it asks where the noted one ends. If that is below the table's offset, and Kafka has a record in between, the consumer stops.

**Test.** The idle consumer in `offsets_that_kafka_has_filled_anew_are_not_passed_over`, in `tests/kafka`.

**Attack.** An independent check refilled 72 logs under paused consumers, and two of which only aborted records had been read. Every consumer stopped, and saved nothing.

**Cost.** Two more readings of an offset for each partition, at its first record of a run and of each new leader. A new leader also costs one request to Kafka.
