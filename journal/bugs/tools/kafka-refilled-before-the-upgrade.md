# tools/kafka-refilled-before-the-upgrade

**Mended where the last batch can be read again, and otherwise open.** What is left of [kafka-refilled-offsets](kafka-refilled-offsets.md).

**Showed.** A partition had the offset 10 and no epoch, as 516628f leaves it. Kafka had lost the offsets 5 to 9 and filled them anew. The consumer passed over those five records, and exited with 0.

**Cause.** An epoch is first kept with the next record that is saved.

**Fix.** At its start, a consumer reads the last batch of each such partition again from Kafka (`kafka/old_offsets.rs`). Kafka loses only a log's end, so a loss that reaches saved rows has changed that batch. The consumer stops if the rows do not hash to its digest, and otherwise keeps their epoch.

**What is left.** The batch may have expired, or its offsets may now give fewer rows, as after compaction or Kafka's retention. The consumer then goes on, with a warning if there was a batch. A loss that reaches only offsets without rows is missed too.

That cannot be decided. Take two histories in which the table has saved offsets 0 to 9. In the first, a new leader wrote 5 to 9, and those were saved. In the second, the old leader's 5 to 9 were saved and lost, and the new one wrote the same records as in the first. The logs are equal, and the tables differ only in that batch. Once it has expired they are equal too. Once Kafka has dropped one of its records, its digest cannot be checked in either. To stop in both would stop each sound consumer of such a partition that has ever had a new leader. The rows that are left on both sides could still be compared where only some records are gone. That was not built, since it takes the right `read`, which a consumer's token need not have.

**Way out.** Upgrade while no partition is offline, and start the consumers at once.

**Test.** `offsets_that_kafka_has_filled_anew_are_not_passed_over` in `tests/kafka`. Its end expects the loss where there is no batch.

**Attack.** An independent check read the comparison, without running it against a broker, and found nothing new.

**Cost.** One listing of the table's batches, and one batch of each partition read again, at each start until those partitions have epochs. A consumer whose flags or columns now make other rows of those records stops, until its `:epoch` is set.
