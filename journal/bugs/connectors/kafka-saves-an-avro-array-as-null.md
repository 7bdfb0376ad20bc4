# connectors/kafka-saves-an-avro-array-as-null

**Showed.** With `--field wh=points.wh`, an Avro record whose `points` is an array was saved as one row of NULL, with exit code 0 (P55). So was a path through a map, a union of several types or a plain value.

**Cause.** `within` in `kafka/avro/mod.rs` gave the same answer for a field that a record lacks, and for a step through something that is no record.

**Fix.** The second makes the record bad, with the message that JSON now has too.

**Test.** The case, and `a_path_through_anything_but_a_record_makes_its_record_bad` in `kafka/decoder/tests.rs`.
