# feeds/kafka-reads-another-protobuf-message

**Found by** an independent check of the connectors.

**Showed.** A nested message after a map was read as the next one.

**Cause.** Maps' entries were left out when messages were counted, but some producers count them.

**Fix.** An entry that the text declares is counted. For `map<…>` both counts are tried, and a record for which they name two messages is bad until `--count-map-entries` says which is meant. It costs those topics that flag.

**Test.** The case, and `a_nested_protobuf_message_is_the_one_that_its_producer_named` in `kafka/decoder/mapping_tests.rs`.
