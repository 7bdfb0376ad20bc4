# txn/as-of-binds-anew

**Showed.** After a column was renamed or added, `as_of` an earlier snapshot gave another answer than the same text had then. So did a `REPEATABLE READ` transaction. It took a `NATURAL JOIN`, or an unqualified name that another table has too.

**Cause.** A look back is planned under the present names, and [refused](as-of-other-table.md) only a name that stood for another column of the same table then. A name that has left a table, or is new to it, changes which table a name is bound to.

**Fix.** A look back is refused if the query was bound to other columns under the former names. The error is 400, or 40001 in a transaction. The first attempt listed the forms that may be bound anew, and [missed some](as-of-binds-alias-anew.md).

**Test.** `script::names` in the node's `queries` suite.

**Cost.** A look back past a new or renamed column takes longer to plan.
