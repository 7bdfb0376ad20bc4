# connectors/kafka-misses-a-fields-decimal

**Showed.** An Avro schema had `logicalType` and `scale` on a field of bytes, not on its type. 123.45 was saved as 9. With `"scale": 2.0` on the type, it was saved as 12345.

**Cause.** `Shape::parse` reads only the type, and only a whole scale. Bare bytes go into a column of numbers as text.

**Fix.** Bytes that are no decimal fill no column of numbers, and a schema with an unreadable scale is malformed.

**Test.** The case, and `a_decimal_has_its_scale_however_that_is_declared`.
