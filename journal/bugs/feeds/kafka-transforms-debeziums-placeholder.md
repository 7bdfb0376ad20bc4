# feeds/kafka-transforms-debeziums-placeholder

**Found by** an independent check of the connectors.

**Showed.** A `--transform` read Debezium's placeholder for an unchanged value, and the key's tariff became NULL.

**Cause.** The placeholder was sought in the finished rows, after the transforms.

**Fix.** It is sought in the staged fields, and also as an array, a UUID and a map, be they read whole, by a path or by `--unnest`. The forms for arrays and UUIDs follow Debezium's description, and were not tried against a real connector. It costs nothing.

**Test.** The case, and `a_transform_is_given_no_placeholder_in_any_form` in `kafka/decoder/mapping_tests.rs`.
