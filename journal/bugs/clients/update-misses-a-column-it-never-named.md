# clients/update-misses-a-column-it-never-named

**Found by.** An independent check of the clients.

**Showed.** An `UPDATE` failed with 42703 as a rival renamed another column.

**Cause.** Its query lists all the columns, and was planned under a later catalog.

**Fix.** See [created-table-swaps-its-columns](created-table-swaps-its-columns.md).

**Test.** `statements::all_parts_of_a_statement_see_one_catalog` in `queries`.

**Cost.** None.
