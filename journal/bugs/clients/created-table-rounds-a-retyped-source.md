# clients/created-table-rounds-a-retyped-source

**Found by.** An independent check of the clients.

**Showed.** `CREATE TABLE AS` beside an `ALTER TABLE` of its source rounded the new values to the old type.

**Cause.** The types came from one catalog, and the query was planned under a later one.

**Fix.** See [created-table-swaps-its-columns](created-table-swaps-its-columns.md).

**Test.** `statements::all_parts_of_a_statement_see_one_catalog` in `queries`.

**Cost.** None.
