# writes/using-reads-a-retyped-column

**Found by** an independent check of writes through SQL.

**Showed.** `ALTER factor TYPE BIGINT, ALTER wh TYPE BIGINT USING wh * factor` left NULL in every row's `wh`.

**Cause.** The `USING` was kept as text. By the time it was read, `factor` meant the new and still empty column.

**Fix.** A fill binds each name to a position in the declaration from before the statement, and is printed only when the statement is finished. A column that the statement adds is unknown there, as in PostgreSQL. The name of an argument, as in `make_interval(days => …)`, is no longer taken for a column, in a `CHECK` either.

**Test.** `scripts/writes.slt` in the node crate's `queries`.

**Cost.** None.
