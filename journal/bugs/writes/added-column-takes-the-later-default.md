# writes/added-column-takes-the-later-default

**Found by** an independent check of writes through SQL.

**Showed.** `ADD origin TEXT DEFAULT 'migrated', ALTER origin SET DEFAULT 'live'` stored `live` in the existing rows.

**Cause.** The column was filled with the word `DEFAULT`, which was read after all parts of the statement.

**Fix.** The fill is the default's own expression.

**Test.** `scripts/writes.slt` in the node crate's `queries`.

**Cost.** None.
