# connectors/kafka-reads-a-decimals-bytes-as-text

**Showed.** An independent check of clients sent 123.45 in Avro, under a schema that marks its bytes as Connect's decimal by `connect.name` and `connect.parameters`, without a `logicalType`. It was saved as 9.00, since the bytes spell `09`. With a `logicalType` whose `scale` is the text `"2"`, it was saved as 12345.

**Cause.** `converted` in crates/tallyfold/src/kafka/avro/mod.rs has no arm for `Logical::Decimal`, so the bytes reach the batch, which reads them as text. The library takes a scale that is no number for 0.

**Fix.** The scale is taken from the schema itself, quoted or not, or from Connect's parameters. A negative one, which the library also took for 0, now counts too. Connect's decimal without any scale is a bad record.

**Test.** The case, and `a_decimal_has_its_scale_however_that_is_declared`.
