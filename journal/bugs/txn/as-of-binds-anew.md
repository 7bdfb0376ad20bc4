# txn/as-of-binds-anew

**Showed.** After a column was renamed or added, `as_of` an earlier snapshot gave another answer than the same text had then. So did a `REPEATABLE READ` transaction. It took a `NATURAL JOIN`, or an unqualified name that another table has too.

**Cause.** A look back is planned under the present names, and [refused](as-of-other-table.md) only a name that stood for another column of the same table then. A name that has left a table, or is new to it, changes which table a name is bound to.

**Fix.** Planning notes the unqualified names and the `NATURAL` joins of a statement and of its views. If a name has come to one of its tables or left it since the snapshot, a look back refuses a `NATURAL JOIN`, that name unqualified in a subquery, and that name unqualified anywhere if it has left one table and come to another. The error is 400, or 40001 in a transaction.

**Test.** `script::names` in the node's `queries` suite.

**Cost.** Some look backs past an `ALTER TABLE` are refused although their names would have been bound as before, such as a new name in a `WITH` query. Qualified names, and `ON` or `USING`, are answered.
