# txn/as-of-binds-anew

**Open.** Found while checking the fix of [txn/as-of-other-table](as-of-other-table.md), and not mended. Refusing every look back at two tables that share a changed name was considered: it would also refuse queries that qualify their columns, and would miss a name that binds to a subquery's alias. A sound fix plans the statement a second time, under the columns that its tables had then, and compares what each name is bound to.

**Showed.** After a column was renamed or added, `as_of` an earlier snapshot gave another answer than the same text had then. So did a `REPEATABLE READ` transaction. It takes a `NATURAL JOIN`, or an unqualified name in a subquery that an outer table has too.

**Cause.** A look back is planned under the present names, and refuses only a name that it reads now and that stood for another column of the same table then. A name that has left a table, or is new to it, changes which table a name is bound to.

**Fix.** None. Qualified columns, and `USING` or `ON`, avoid it.

**Test.** The case `txn/as-of-binds-anew`, which is expected to fail.

**Cost.** None.
