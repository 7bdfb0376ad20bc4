# clients/created-table-swaps-its-columns

**Found by.** An independent check of the clients.

**Showed.** `CREATE TABLE AS SELECT *` beside a swap of its source stored values in the wrong columns.

**Cause.** The columns came from one catalog, and the query was planned under a later one.

**Fix.** Each part of a statement carries the snapshot at which the statement was planned. If a name or a table that it reads has been redefined since, or it cannot be planned after a change of the catalog, the statement begins again; under `REPEATABLE READ` it gets 40001.

**Test.** `statements::all_parts_of_a_statement_see_one_catalog` in `queries`.

**Cost.** None.
