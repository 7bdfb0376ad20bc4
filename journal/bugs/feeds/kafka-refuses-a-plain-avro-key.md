# feeds/kafka-refuses-a-plain-avro-key

**Found by** an independent check of the connectors.

**Showed.** The first tombstone with a key of the Avro type `"long"` stopped the consumer.

**Cause.** A key was read as a record in the value's format, or else as text.

**Fix.** A key is read by its own schema or form, and a single value stands for the one field that names a row. A binary integer cannot be told from a text, so it costs the flag `--integer-keys`.

**Test.** The case, and `a_key_is_read_by_its_own_form` in `kafka/decoder/mapping_tests.rs`.
