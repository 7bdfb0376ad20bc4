# tools/kafka-refilled-before-the-upgrade

**Open.** What is left of [kafka-refilled-offsets](kafka-refilled-offsets.md), whose fix is what was tried. An offset without an epoch says nothing of which leader wrote the records below it. To stop wherever the log has had a new leader would stop nearly every consumer at the upgrade.
The last batch could be read again and compared with its digest, but not after compaction, retention, a dead letter or a change of columns. That was not built.

**Showed.** A partition had the offset 10 and no epoch, as 516628f leaves it. Kafka had lost the offsets 5 to 9 and filled them anew. The consumer passed over those five records, and exited with 0.

**Cause.** An epoch is first kept with the next record that is saved.

**Way out.** Upgrade while no partition is offline, and start the consumers at once.

**Test.** The end of `offsets_that_kafka_has_filled_anew_are_not_passed_over` in `tests/kafka`, which expects the loss.
