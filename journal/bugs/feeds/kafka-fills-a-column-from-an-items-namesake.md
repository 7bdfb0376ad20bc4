# feeds/kafka-fills-a-column-from-an-items-namesake

**Found by** an independent check of the consumer's repair.

**Showed.** With a transform of `points.id`, a record without an `id` of its own got its item's.

**Cause.** An item's field that a transform read also filled its namesake, whenever no outer field had taken that.

**Fix.** Such a record is bad until `--field` says which of the two the column takes. To leave the column empty would drop the field in silence where it is meant, as a point's `position` is. It costs those users a flag.

**Test.** The case, and `an_items_field_that_a_transform_reads_is_not_taken_for_the_records` in `kafka/decoder/mapping_tests.rs`.
