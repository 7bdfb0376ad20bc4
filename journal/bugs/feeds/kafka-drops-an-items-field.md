# feeds/kafka-drops-an-items-field

**Found by** an independent check of the connectors.

**Showed.** With `--unnest points`, an item's `quality` was dropped, and its column got the default. The exit code was 0.

**Cause.** Only the record's own fields were matched to columns, once for JSON and once for Avro.

**Fix.** One function matches the fields of every level, for every format. An item's field fills the column of its name, or else makes the record bad. Two levels that have one column's name make it bad too, unless `--field` or a transform has taken the inner one. It costs a flag: items with fields that nothing reads now need `--ignore-extra-fields`.

**Test.** The case, and `an_items_field_fills_its_column_or_is_bad` in `kafka/decoder/mapping_tests.rs`.
