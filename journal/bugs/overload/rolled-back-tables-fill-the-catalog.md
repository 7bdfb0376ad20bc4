# overload/rolled-back-tables-fill-the-catalog

**Found by.** An independent check of overload.

**Showed.** After about 950 transactions that made a table with a `SERIAL` and rolled back, an empty cluster refused `CREATE TABLE … AS` for a day.

**Cause.** The hidden table that takes the rows and numbers of an uncommitted one was purged only when its time was up.

**Fix.** It is purged when its transaction lets go of it, unless a commit has been sent and not refused. Those of a gateway that dies still go after a day.

**Test.** `postgres::holdings::tables_that_are_rolled_back_leave_the_catalog` in `end_to_end`.

**Cost.** None.
