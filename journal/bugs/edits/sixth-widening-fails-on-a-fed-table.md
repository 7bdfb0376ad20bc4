# edits/sixth-widening-fails-on-a-fed-table

**Found by** an independent check of changes to tables. Its lines of code are those of release 0.6.

broken promise · unusual use · P40

**Showed.** a decimal column is widened for the sixth time while batches arrive. That fails with 40001, and so does each later try, in 4 runs of 4. The changelog says that a wider type takes no time, "also while it is fed".

**Cause.** crates/sql/src/declare/columns.rs:257 adds a probe for a fill of over 64 nodes, only to see whether it can be planned. Any probe reads all rows, and has `guard_rows` demand an unchanged table.

**Fix.** Such a probe is only explained, which plans it and reads no row. Only the other probes guard the rows. It costs the main job nothing.

**Test.** The case.
