# clients/query-misses-a-swapped-table

**Found by.** An independent check of the clients.

**Showed.** A query failed with 42P01 while one transaction purged its table and gave the name to another.

**Cause.** The ledger's word that the table had been dropped was final.

**Fix.** A statement that misses a table begins again if the catalog has changed under it.

**Test.** `statements::all_parts_of_a_statement_see_one_catalog` in `queries`.

**Cost.** None.
