# connectors/kafka-keeps-an-old-default

**Showed.** An independent check of the connectors changed a default under a consumer, and later records got the old one.

**Cause.** The consumer fills in defaults itself, by the declaration that it read at its start.

**Fix.** A table lists a `defaults_version`, a hash that is worked out from its declaration. The consumer's batches name it, and so do those of `load` for NDJSON. Until a cluster is finalized it lists none, and the consumer reads the table before each round instead.

**Test.** The case, and `offsets::a_batch_that_has_former_defaults_filled_in_is_refused` in `end_to_end`, and `a_running_consumer_follows_new_columns_and_defaults` in the Kafka suite.

**Cost.** A load of NDJSON stops if a default changes under it, and can be run again.
