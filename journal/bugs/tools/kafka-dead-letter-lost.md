# tools/kafka-dead-letter-lost

**Showed.** After a table was made again, records were in neither it nor the dead letters. After a kill and an `ALTER`, records were in both, or dead
letters twice. tools/kafka-dead-letter-twice has the same cause.

**Cause.** Dead letters had a commit and an offset of their own.

**Fix.** Rows, dead letters and the table's offset are one transaction, with a new step of the ledger that compares and swaps the offset. A table that
is made again reads the topic anew, and so makes its own dead letters beside the former table's.

**Test.** `offsets::rows_rejects_and_their_offset_are_saved_together_or_not_at_all`, end to end, and
`a_table_that_is_made_again_gets_its_own_dead_letters` in `tests/kafka`, since it takes a real broker.

**Cost.** A new last variant of `Step`, and a new route. A batch with dead letters goes through a gateway, whole, under that gateway's producer.
