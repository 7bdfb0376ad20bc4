# edits/widened-column-lists-whole-rows

**Found by** an independent check of changes to tables. Its lines of code are those of release 0.6.

broken promise · plain use · P40, D10

**Showed.** a table without a key has 1.44 million readings, and its `meter` is widened to `BIGINT`. `DELETE … WHERE meter IN (SELECT …)` of 600 meters then gets a 413, "the removed rows must be listed", in 2 runs of 2. Without the widening it works. By reading, the same holds for `UPDATE … FROM`, `MERGE` and any column that was added with a default.

**Cause.** crates/sql/src/write/target.rs:118 takes a condition on a filled column to read every column. So the ledger is sent whole rows in place of 600 meters, and they pass 2 MiB.

**Fix.** A condition on a filled column now counts as reading that column, the stamp and the fill's sources (`TableSpec::stored_behind`). Rows that agree in those show the same value, so the list needs no other column and no new expression. It costs nothing, and the main job has no fills (reasoned).

**Test.** The case, and `fills::many_rows_are_listed_by_the_filled_column_that_picks_them`.
