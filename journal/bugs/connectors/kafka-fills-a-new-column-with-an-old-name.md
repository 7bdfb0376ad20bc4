# connectors/kafka-fills-a-new-column-with-an-old-name

**Showed.** After `RENAME wh TO raw_wh`, a record, and `ADD wh`, a running consumer of CSV put its field into the new column and left `raw_wh` NULL. kafka.md says that fields are the table's columns at the start, and `02dc40cf` passes the case.

**Cause.** Since `6ae3112d`, a name that is in use again [takes its field back](kafka-stops-at-a-renamed-and-widened-column.md), also while the first column is still there.

**Fix.** The consumer stops and asks for `--columns`, as for swapped names, since either column may be meant.

**Test.** The case, and `fields_that_go_by_place_follow_a_renamed_and_retyped_column`.
