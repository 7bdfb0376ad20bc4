# sql/two-recursions-count-as-one

**Showed.** An independent comparison with PostgreSQL got the first one's value from two subqueries that each have a `WITH RECURSIVE`.

**Cause.** Each became a scan called `recursion`. DataFusion takes scans of one name and schema for equal, and runs one of them.

**Fix.** `unnamed_scan` makes every such scan, and puts its source's identity in its name.

**Test.** The case, and `cases/queries.txt` in the tests of `sql`.

**Cost.** None.
