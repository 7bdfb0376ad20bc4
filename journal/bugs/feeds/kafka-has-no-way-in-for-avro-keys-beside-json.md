# feeds/kafka-has-no-way-in-for-avro-keys-beside-json

**Found by** an independent check of the consumer's repair.

**Showed.** Debezium's events in JSON stopped the consumer if their keys were Avro, whatever the flags.

**Cause.** A registry was refused beside JSON, and a key was read by its schema only if the values were.

**Fix.** `--envelope` takes `--schema-registry` with any format, and reads a key by its schema if that is Avro or Protobuf. It costs those users a flag.

**Test.** The case, and `a_key_may_be_avro_beside_a_value_of_json` in `kafka/decoder/mapping_tests.rs`.
