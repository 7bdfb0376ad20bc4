# feeds/kafka-deletes-another-key

**Found by** an independent check of the connectors.

**Showed.** A tombstone whose key called a field otherwise marked the row with that column's default as deleted.

**Cause.** A tombstone's key was read with defaults, and nothing tied it to the rows that its key had written.

**Fix.** The key of every record is read, without defaults, and must give its row's primary key. Otherwise the consumer stops, also with a dead-letter table. It costs a second decoding for each record. See [the design](../../kafka-identity.md).

**Test.** The case, and `a_key_that_does_not_name_its_row_stops_the_consumer` in `kafka/decoder/mapping_tests.rs`.
