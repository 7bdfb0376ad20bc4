# sql/any-compares-records-as-rows

**Found by** an independent check of the clients.

**Showed.** `(1, 2) < ANY (ARRAY[(1, NULL::int)])` was NULL, and is true in PostgreSQL.

**Cause.** The comparison that was written for each item was then taken for one of two rows, field by field.

**Fix.** The items stay records, which take no `<` here, so it is refused.

**Test.** The case, and `expressions` in the `sql` suite.
