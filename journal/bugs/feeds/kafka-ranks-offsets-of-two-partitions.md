# feeds/kafka-ranks-offsets-of-two-partitions

**Found by** an independent check of the connectors.

**Showed.** With `@offset` as the version, the changes in an added partition did not count.

**Cause.** Offsets order records only within a partition, where no version is needed.

**Fix.** `@offset` is refused as a version of several partitions, with or without `--envelope`. The message gives a transform that fills a numeric version from `@timestamp`, which outranks the saved offsets. That is what it costs.

**Test.** The case, and `a_table_in_which_a_deletion_would_not_count_is_refused_at_once` in `kafka/decoder/mapping_tests.rs`.
