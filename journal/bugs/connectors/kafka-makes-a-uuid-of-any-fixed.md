# connectors/kafka-makes-a-uuid-of-any-fixed

**Showed.** An independent check of the connectors sent a serial number as an Avro `fixed` of 16 bytes, and it was saved as a UUID.

**Cause.** The conversion went by Arrow's type, which is the same for both.

**Fix.** It goes by the schema's annotations. So Debezium's times in Avro are now read by their own units too.

**Test.** The case, and `an_avro_value_is_read_as_its_schema_says_or_is_bad` in `kafka/decoder.rs`.
