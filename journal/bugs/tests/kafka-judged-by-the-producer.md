# tests/kafka-judged-by-the-producer

**Showed.** On a machine with four times more work than cores, `each_record_counts_once_while_everything_is_killed_under_load` once counted 74 rows twice. It compared the table with what the producer had sent.

**Cause.** The test's producer, librdkafka, is not idempotent while it has several requests in flight. If a broker refuses one request, as one does that is starting, and calls the next out of order, the library
takes a new epoch for all partitions. A batch that was written but not acknowledged, as when a broker is killed, is then written again. This is issue 4953 of that library. The test kills all brokers and starts them, so it has both faults.
With the two forced on a real broker, and no consumer, a batch of 75 records was in the topic twice. The test sends 25 records a partition at a time, and one in 97 is bad, so three such steps are 74 rows.
If the refused request is the producer's first to its partition, its records are instead lost, and reported as delivered.

The topic of the failed run was not kept, so that run itself cannot be examined. The repeat did not come by chance in over 100 producers' runs through killed and paused brokers.
Nothing was found on the consumer's side: every way into the table compares and swaps the offset in the commit itself. Six rival senders with different cuts, late repeats and dead letters saved 300,150 records exactly once through 103 kills and pauses of nodes.

**Fix.** The tests' producers have one request in flight, with which neither fault repeats or loses a record. The test also reads the topic with an independent consumer, demands that it has every record that was sent,
and demands of the tables exactly the topic's records. Its faults, timing and seed are unchanged. The producer's queue has no limit, since on an overloaded machine the usual one filled up while the brokers started, which failed the test.

**Test.** `the_producer_of_these_tests_writes_each_record_once` in `crates/tallyfold/tests/kafka/run` forces both faults, and fails with five requests in flight.

**Cost.** None.
