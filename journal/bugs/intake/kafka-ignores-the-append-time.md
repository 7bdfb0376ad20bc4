# intake/kafka-ignores-the-append-time

**Showed.** An independent check of the ways in read `@timestamp` from a topic with `LogAppendTime`, and got the producer's 1970, so the rows were dropped as expired.

**Cause.** krafka 0.28.1, its newest release, adds each record's delta to the batch's first time, and does not give out the batch's greatest time, which is the only one that the broker sets.

**Fix.** The consumer stops before such a record if `@timestamp` is mapped. Nothing is lost, but that time cannot be read until the library gives it. A dead letter of such a topic gets the present time.

**Test.** The case, and `a_producers_time_is_not_taken_for_the_brokers` in the Kafka suite.

**Cost.** Such a consumer must take its time from a field.
