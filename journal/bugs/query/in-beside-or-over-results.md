# query/in-beside-or-over-results

**Showed.** In an attack on [join-forgets-the-sign-of-zero](join-forgets-the-sign-of-zero.md). Over the results of a grouping, `k = 4 OR x IN (SELECT y FROM b)` failed with "Projections require unique expression names" if `y` was a double. It had worked before that fix.
With a subquery that reads the row it had always failed so, whatever the type.

**Cause.** The reduced subquery ended in a bare column. Beside an `OR`, DataFusion selects that column once by its bare name and once by the subquery's.

**Fix.** The listed value has a name and a column of its own, which no condition reads. Of 450 such queries, each now gives PostgreSQL's rows or the documented refusal.

**Test.** The end of `script::doubles` in the node's `queries` suite.

**Cost.** A listed value that a condition reads too is carried twice.
