# edits/cascade-drops-a-view-with-a-reused-alias

**Found by** an independent check of [an earlier fix](cascade-drops-an-unrelated-view.md), of which it is the rest. It is open.

broken promise · unusual use · D15

**Showed.** A view uses one alias for a table and for another relation, and reads a column of the latter whose name the table has too. After a rename, to drop that column with `CASCADE` drops the view.

**Cause.** `columns_read` matches columns to the table by the alias's name, without scopes.

**Proposed fix.** Leave out each listed column without which the view has the same plan. It was not tried.

**Test.** The case, which is expected to fail.
