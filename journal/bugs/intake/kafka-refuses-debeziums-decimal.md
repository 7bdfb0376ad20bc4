# intake/kafka-refuses-debeziums-decimal

**Showed.** An independent check of the ways in found that each record with a `VariableScaleDecimal` was bad.

**Cause.** That name was not known.

**Fix.** One list of logical types serves Connect's JSON and Avro, and has it.

**Test.** The case, and `connects_logical_types_are_spelled_as_in_a_batch` in `kafka/decoder.rs`.
