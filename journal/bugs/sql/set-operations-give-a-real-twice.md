# Set operations give one `REAL` twice

**Found by** an independent check of the fixes to `REAL` columns. It is open.

**Showed.** `SELECT r FROM a UNION SELECT 0.3::real UNION SELECT r FROM b` gives both 0.3 and 0.30000001192092896. So does `coalesce(r, 0.1::real)` in one branch. Three of the case's five queries were wrong before those fixes, and all five are now.
Likewise a column that `CREATE TABLE AS` has filled from `0.3::real` does not join a `REAL` column that holds 0.3.

**Cause.** A `REAL` column keeps all its digits, and is rounded only where it meets a cast. Branches are ranked whole, so one with both kinds ties with a plain column. Two columns are never rounded against each other.

**Tried.** Rounding the branches' values gave each once, but [changed what was stored](real-key-of-using-is-changed.md), which is worse. The cause goes only if a `REAL` is rounded when it is written.

**Test.** `sql/set-operations-give-a-real-twice` and `sql/stored-cast-misses-a-real-column` are expected failures.
