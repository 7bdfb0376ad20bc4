# intake/kafka-drops-fresh-rows-with-a-late-one

**Showed.** An independent check of the ways in sent 100 fresh records, a late one and a bad one. None of the 100 was saved, and the offset passed them.

**Cause.** A commit with dead letters was refused if any row had expired, and the consumer took that to mean all rows.

**Fix.** That commit leaves out and counts expired rows, and begins anew if retention overtakes it. The consumer drops rows only when a plain batch is refused. At a gateway of the earlier release it halves the records instead.

**Test.** The case, and `offsets::old_rows_beside_rejects_are_left_out_and_counted_but_old_rejects_are_refused` in `end_to_end`, and `an_old_record_takes_no_other_with_it` in the Kafka suite.
