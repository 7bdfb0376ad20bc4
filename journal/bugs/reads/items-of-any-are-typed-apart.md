# reads/items-of-any-are-typed-apart

**Found by** an independent check of what SQL clients get.

**Showed.** `'10' > ALL (ARRAY[n, '9'])` compared texts, and a quoted time beside a `TIMESTAMP` was cut to a date.

**Cause.** A comparison was written for each item before typing, so a quoted item took the left side's type and not the array's.

**Fix.** `ANY` and `ALL` are [written out by typing](../../typing-any-and-all.md), once the items share a type. An array whose items have no common type is now refused, as in PostgreSQL.

**Test.** The case, and `expressions` in the `sql` suite.
