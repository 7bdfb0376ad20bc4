# operator/verify-cannot-name-a-table-of-dots

**Open.**

**Showed.** `verify` failed with a 404 on a table called `..`.

**Cause.** A URL folds that name away, even if it is escaped. A producer can be named in a parameter, and a table cannot.

**Way out.** Rename the table.

**Test.** The case.
