# connectors/kafka-takes-a-rebuilt-replica-for-a-loss

**Showed.** On three brokers, compaction took all records of the last leader epoch that the consumer had read. One broker then copied the log anew, as after a new disk, and became the leader. The consumer stopped, saying that Kafka had lost the end of the log. No release had this.

**Cause.** `fingerprint::check` takes a leader that lacks the noted epoch for proof of a loss. But a new replica learns only the epochs that still have records.

**Fix.** A missing epoch is a loss only if a later one begins among the saved offsets, or an earlier one has records after them. Neither can be so in the log that was read.

**Test.** Only the case, in `.ci/nightly`. At a load of 130 it held 14 times, and its setup of three brokers failed 6 times, so `.ci/run` does not have it.
