# tools/kafka-unreadable-batch

**Showed.** The consumer fetched a batch that it could not unpack for ever.

**Cause.** The library calls that error retriable.

**Fix.** The consumer saves all before the batch, and stops with its offset. The documents say how to move past it.

**Test.** `a_batch_that_cannot_be_unpacked_stops_the_consumer` in `tests/kafka`, since it takes a real broker.

**Cost.** None.
