# queries/own-long-text-misses-its-stand-in

**Showed.** A transaction inserted texts of 70,000 bytes, and then ran queries that left out a column of their table. A join on the text found no match between a committed row and an equal new one. A new text that ended in ` 0` came back as another row's text. Many plain queries failed with an internal error (P37, P13). `02dc40cf` answers all of them rightly.

**Cause.** `Classes::of_step` in crates/sql/src/stand_ins.rs numbers an input's columns as the scan projects them. But the stream of a transaction's own rows has all the table's columns. So `LongTexts` looks at the wrong ones, and `exchange` cuts the rest off.

**Fix.** An input's columns are those of its source, and the scan's projection picks among them.

**Test.** The case, and `only_long_texts_that_nothing_is_computed_from_are_set_aside` in `end_to_end`. writes/write-stores-another-long-text shows that 13 kinds of write store the right texts since.
