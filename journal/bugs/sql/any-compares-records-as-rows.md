# sql/any-compares-records-as-rows

**Found by** an independent check of the clients.

**Showed.** `(1, 2) < ANY (ARRAY[(1, NULL::int)])` was NULL, and is true in PostgreSQL.

**Cause.** The comparison that was written for each item was then taken for one of two rows, field by field.

**Fix.** The comparison is [written out in the order of records](../upgrades/compared-records-strand-a-lasting-view.md).

**Test.** The case, and `expressions` in the `sql` suite.
