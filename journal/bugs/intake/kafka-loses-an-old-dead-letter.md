# intake/kafka-loses-an-old-dead-letter

**Showed.** An independent check of the ways in sent a bad record of 1970 beside another. With a keyed table for dead letters it was in neither table.

**Cause.** A keyed table leaves single old rows out, and the commit did not say so.

**Fix.** The commit is refused if any letter would not count. The consumer then gives just those the present time.

**Test.** The case, and `offsets::old_rows_beside_rejects_are_left_out_and_counted_but_old_rejects_are_refused` in `end_to_end`, and `an_old_record_takes_no_other_with_it` in the Kafka suite.
