# intake/kafka-misses-a-return-to-an-older-log

**Showed.** An independent check of the ways in had two replicas lead in turn, each without the other's records. The consumer passed over 20.

**Cause.** For an epoch that a log lacks, Kafka gives the end of an earlier one, which passed for the end of the noted one.

**Fix.** The last record's [fingerprint](../../kafka-fingerprints.md) is compared. Where that record proves nothing, a reply that names another epoch stops the consumer.

**Test.** The case, and `brokers_that_are_put_back_from_a_copy_are_noticed` in the Kafka suite.
