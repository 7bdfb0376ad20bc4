# feeds/kafka-lacks-a-registrys-own-imports

**Found by** an independent check of the connectors.

**Showed.** All records of a schema that imports `google/type/date.proto` or `confluent/meta.proto` became dead letters.

**Cause.** Only `google/protobuf/…` was built in.

**Fix.** The registry's other files are declared, and its dates, times of day and decimals are spelled as values. An import that is still missing stops the consumer, which is what it costs.

**Test.** The case, and `a_registrys_own_imports_are_known` in `kafka/decoder/mapping_tests.rs`.
