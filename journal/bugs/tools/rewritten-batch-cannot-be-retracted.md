# tools/rewritten-batch-cannot-be-retracted

**Showed.** After `ALTER COLUMN … TYPE`, or `ADD COLUMN` with a default, the retraction of an earlier batch was confirmed and its rows still counted. A replacement counted beside them.

**Cause.** The `ALTER` is an `UPDATE` of every row, which moves them to batches of its own.

**Fix.** The table records the position of the last column that was filled so. The ledger refuses to retract a batch that is no younger than that column, with a 409. A position, unlike a snapshot, means the same after a restore.

**Test.** The case of this name.
