# reads/any-and-all-lack-some-comparisons

**Found by** an independent check of what SQL clients get.

**Showed.** `= ALL (SELECT …)`, `<> ANY (SELECT …)`, and `> ANY` of a computed or NULL array were refused.

**Cause.** Only lists, and subqueries under the four inequalities, were written out.

**Fix.** `ALL` is the negation of `ANY` with the opposite comparison. `<>` over a subquery asks both extremes, and a computed array has a function that takes the operator. Over a table's rows that function waits for version 13.

**Test.** The case, and `expressions` in the `sql` suite.
