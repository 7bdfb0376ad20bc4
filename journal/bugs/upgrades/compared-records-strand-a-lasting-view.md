# upgrades/compared-records-strand-a-lasting-view

**Found by** [an independent check of typing](../../checks/fifth-check-of-typing-and-the-store.md).

**Showed.** After the upgrade, a view or a `CHECK` of release 0.6 with `(a, b) >= ALL (ARRAY[(0, 0), (0, 1)])` was refused, and so was each batch of its table. No release had this.

**Cause.** [An earlier fix](../sql/any-compares-records-as-rows.md) refused the inequality, and stored definitions are typed again from their text.

**Fix.** An inequality with a list of row constructors is written out field by field, in the order of records: a NULL equals a NULL, and is greater than all else. So where a NULL field decides, a stored definition now gives PostgreSQL's true or false, and no longer NULL.

**Test.** The case, and `expressions` in the `sql` suite.
