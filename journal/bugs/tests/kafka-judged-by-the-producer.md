# tests/kafka-judged-by-the-producer

**Showed.** On a machine with four times more work than cores, `each_record_counts_once_while_everything_is_killed_under_load` once counted 74 rows twice.

**Cause.** Unexplained: the producer is idempotent, so Kafka should not have repeated them either. The test compared the table with what the producer had sent, and so could not tell a record that Kafka holds twice from one that Tallyfold has counted twice.
Those 74 rows fit one of the producer's batches, at about the time when brokers or a node were killed. By reading, every way into the table compares and swaps the offset.
The failure did not come back in 11 more runs, nor in longer ones that killed only nodes or only brokers.

**Fix.** None to the system. So that a next failure tells which it is, the test reads the topic with an independent consumer, demands that it has every record that was sent, and demands of the tables exactly the topic's records.
Where the topic repeats nothing, that is the former demand. Its faults, timing and seed are unchanged. If it fails again, Tallyfold is at fault.

**Test.** That test, in `crates/tallyfold/tests/kafka/run`.

**Cost.** None.
