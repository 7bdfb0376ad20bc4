# connectors/kafka-stops-at-a-renamed-and-widened-column

**Showed.** An independent check of the tools' fixes renamed and retyped a column between two CSV records, and the consumer stopped. After `RENAME wh TO e` and `ADD wh`, the field's column depended on whether a record had come between the two.

**Cause.** A new type stores the column at a new position. And the consumer forgot the names that it had begun with.

**Fix.** It keeps those names. A field fills the column of its name if there is one, and otherwise the one that is shown in its place. If a name comes back after that, [the consumer stops](kafka-fills-a-new-column-with-an-old-name.md).

**Test.** The case, and `fields_that_go_by_place_follow_a_renamed_and_retyped_column`.
