# tools/kafka-refilled-before-the-upgrade

What was left of [kafka-refilled-offsets](kafka-refilled-offsets.md).

**Showed.** A partition had the offset 10 and no epoch, as 516628f leaves it. Kafka had lost the offsets 5 to 9 and filled them anew. The consumer passed over those five records, and exited with 0.

**Cause.** An epoch was first kept with the next record that was saved.

**Fix.** At its start, a consumer checks each such partition (`kafka/old_offsets.rs`). Two things vouch for the records below its offset:

- The first leader has filled nothing anew.
- Kafka loses only a log's end, so a loss that reaches saved rows has changed the last batch. That is read again, and the consumer stops if the rows do not hash to its digest.

If Kafka has a record for which neither vouches, the consumer stops, and names those offsets of all partitions. `--trust-offsets` goes on, but never past a batch that differs. A partition that passes gets its epoch.
A log that ends before the offset now fails this check too, since it could be filled before the reader looked.

**Why it stops.** The batch may have expired, or its offsets may now give fewer rows, or a loss may have reached only offsets without rows. The consumer at first went on then, but it cannot know. Take two histories in which the table has saved offsets 0 to 9.
In the first, a new leader wrote 5 to 9, and those were saved. In the second, the old leader's 5 to 9 were saved and lost, and the new one wrote the same records as in the first. The logs are equal, and the tables differ only in that batch. Once it has expired they are equal too.
To compare the rows that compaction has left of a batch would only spare some of these stops. It was not built, since it takes the right `read`, which a consumer's token need not have.

**Test.** `offsets_that_kafka_has_filled_anew_are_not_passed_over` in `tests/kafka`: a batch that differs, none, one before offsets without rows, one with more rows than are left, and a first leader's records.

**Attack.** An independent check restarted a broker twice under sound consumers: of a table that 5e3f0b5 had fed, a truncated one, one whose epoch was noted before a kill, and of logs with only aborted records, with deleted ones, or with markers across leaders. None stopped or hung, and each record counted once.
It also compared the changed test with the former, which is no looser.

**Cost.** One listing of the table's batches. For each partition, one batch is read again, and Kafka is asked once for each leader that it has had. A consumer whose flags or columns now make other rows of those records stops, until its `:epoch` is set.
A sound consumer stops once, until it is run with `--trust-offsets`, if a partition has ever had a new leader and its last batch cannot be compared. That is likely on a compacted topic, for a partition that has been idle for longer than the table's retention,
and after offsets were set by hand under a new name. It is rare on a busy topic that is not compacted.
