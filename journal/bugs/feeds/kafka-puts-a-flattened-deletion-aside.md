# feeds/kafka-puts-a-flattened-deletion-aside

**Found by** an independent check of the consumer's repair.

**Showed.** Under `--envelope upsert`, a record with `__deleted` true became a dead letter, and its key went on counting. So did Connect's null payload and the null branch of an Avro union.

**Cause.** Only a record without any value was a tombstone. The check for marks knew nothing of `--envelope`, and gave an ordinary refusal.

**Fix.** The rewriter looks for a mark or a null before it matches fields, and reports that instead of a row. The record is then saved as the deletion of its key in Kafka, and a flattened truncation stops the consumer. Such a row no longer keeps the record's other fields.

**Test.** The case, and `a_deletion_that_has_a_value_deletes_its_key` in `kafka/decoder/mapping_tests.rs`.
