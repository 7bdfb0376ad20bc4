# intake/kafka-passes-over-a-restored-log

**Showed.** An independent check of the ways in put Kafka back from a copy and sent 80 records. The consumer passed over 50.

**Cause.** A refilled log was noticed only by a later leader epoch, and restored brokers give out the same ones again.

**Fix.** The table keeps a [fingerprint](../../kafka-fingerprints.md) of each partition's last record, which is compared at the start and after each new connection.

**Test.** The case, and `brokers_that_are_put_back_from_a_copy_are_noticed` in the Kafka suite.

**Cost.** One more ledger command for each partition and round.
