# connectors/kafka-stops-at-a-renamed-column

**Showed.** In an independent check of SQL writers, a consumer of CSV without `--columns` exited with 1 at its first record after a `RENAME COLUMN`. kafka.md says that it follows each `ALTER TABLE`.

**Cause.** `Decoder::for_table` keeps the header that it made of the table's names at the start.

**Fix.** Fields that go by place follow the renames in the table's history. Swapped names still stop the consumer, since either reading may be meant.

**Test.** The case, and `fields_that_go_by_place_follow_a_renamed_and_retyped_column`.
