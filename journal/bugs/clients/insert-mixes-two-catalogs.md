# clients/insert-mixes-two-catalogs

**Found by.** An independent check of the clients.

**Showed.** `INSERT … SELECT` beside a rival's renames in both tables stored values in each other's columns.

**Cause.** Its target was bound under one catalog, and its source under a later one.

**Fix.** See [created-table-swaps-its-columns](created-table-swaps-its-columns.md).

**Test.** `statements::all_parts_of_a_statement_see_one_catalog` in `queries`.

**Cost.** None.
