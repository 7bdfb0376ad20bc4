# intake/kafka-stops-at-a-recursive-schema

**Showed.** An independent check of the ways in sent one record whose schema names itself. The consumer ended without an offset, despite a table for dead letters.

**Cause.** A schema that could not be read failed the whole batch.

**Fix.** Such a schema is remembered with its reason, and each of its records is a bad one.

**Test.** The case, and `an_avro_value_is_read_as_its_schema_says_or_is_bad` in `kafka/decoder.rs`.
