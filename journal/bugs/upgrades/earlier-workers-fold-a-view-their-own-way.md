# upgrades/earlier-workers-fold-a-view-their-own-way

**Found by** [an independent check of typing](../../checks/fifth-check-of-typing-and-the-store.md).

**Showed.** An upgraded gateway made a view with a retention before `finalize`, and it counted 12 rows. Workers of release 0.6 let them expire, and the view then counted 0. No release had this.

**Cause.** A view is stored as text, and each node types it by its own release. The guard looked only for new functions in the typed fragment.

**Fix.** The find used [the rounding of `REAL` columns](../sql/real-column-misses-its-own-value.md), which is undone. For the other changes to typing, a new `CHECK` or materialized view is refused until version 13 if its text has `ANY`, `ALL`, `OVERLAPS`, a list of eight or more rows, a named argument of `time_bucket` or a number too small for a decimal. That also delays some which both releases read alike. A view that release 0.6 made with such a form keeps the former meaning in the history that its workers wrote.

**Test.** The case, whose condition is now `'10' > ALL (ARRAY[rate, '9'])`, and the test in `syntax/definitions.rs`.
