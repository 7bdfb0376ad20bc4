# tools/kafka-huge-record

**Showed.** A record whose rows were too large for a batch stopped its partition for good.

**Cause.** Halving ended in a failure at one record.

**Fix.** That record is a bad one. A dead letter that is itself too large is cut shorter. Decoding also gives up on a cut whose rows pass 256 MiB, and
takes fewer records.

**Test.** `a_record_that_the_cluster_refuses_by_itself_is_put_aside` in `tests/kafka`, since it takes a real broker.

**Cost.** None.
