# clients/cascade-takes-a-view-that-has-moved-on

**Found by.** An independent check of the clients.

**Showed.** `DROP TABLE … CASCADE` dropped a view that a rival had just pointed at another table.

**Cause.** The views were listed under one catalog, and dropped by name under a later one.

**Fix.** See [created-table-swaps-its-columns](created-table-swaps-its-columns.md).

**Test.** `statements::all_parts_of_a_statement_see_one_catalog` in `queries`.

**Cost.** None.
