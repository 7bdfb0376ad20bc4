# intake/kafka-saves-malformed-avro

**Showed.** An independent check of the ways in sent records with a union's branch or a boolean out of range, and each became a row.

**Cause.** arrow-avro only asks whether those are zero.

**Fix.** Each value is walked by its schema before it is decoded.

**Test.** The case, and `only_a_value_of_the_schema_fits` in `kafka/avro/shape.rs`.

**Cost.** Each Avro record is passed over twice.
