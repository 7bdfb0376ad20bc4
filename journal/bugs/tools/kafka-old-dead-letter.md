# tools/kafka-old-dead-letter

**Showed.** A bad record with an ancient timestamp stopped its partition for good.

**Cause.** Its dead letter was older than that table's retention.

**Fix.** Such dead letters get the present time, and their own timestamp goes into the error.

**Test.** `a_record_that_the_cluster_refuses_by_itself_is_put_aside` in `tests/kafka`, since it takes a real broker.

**Cost.** None.
