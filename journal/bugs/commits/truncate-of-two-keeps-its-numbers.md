# commits/truncate-of-two-keeps-its-numbers

**Found by** an independent check of commits.

**Showed.** `TRUNCATE a, b RESTART IDENTITY` succeeded and went on numbering, though it is refused for one table.

**Cause.** The statement was written out anew for each table, without its options.

**Fix.** Each part is the parsed statement with one table, so it is refused as a whole if any table has a serial column.

**Test.** `scripts/writes.slt` in the node crate's `queries`.

**Cost.** A counter still cannot restart.
