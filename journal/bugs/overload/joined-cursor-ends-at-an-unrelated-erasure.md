# overload/joined-cursor-ends-at-an-unrelated-erasure

**Found by.** An independent check of the fixes of transactions.

**Showed.** A cursor over a join of January was ended by the erasure of a row of March. No release had this.

**Cause.** Every table of a join, a union or a subquery counted as read at all times.

**Fix.** Each input's own filter gives its region.

**Test.** `postgres::holdings::an_erasure_ends_only_the_cursors_that_may_have_its_rows` in `end_to_end`.

**Cost.** None.
