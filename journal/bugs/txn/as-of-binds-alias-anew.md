# txn/as-of-binds-alias-anew

**Showed.** After a column was renamed, a look back gave another answer than the same text had then, although [that had been mended](as-of-binds-anew.md). It took an output name in `GROUP BY`, one alias for two tables, `USING`, or a column of a `WITH` query. A position in `ORDER BY` after a `*` did the same once a column was added.

**Cause.** The first fix looked in the syntax tree for the ways in which a name can be bound anew, and there are more than it knew.

**Fix.** That search is gone. If a column of one of its tables has been added or renamed since the snapshot, the query is bound twice, under the former names and under the present ones. It is refused if any step then used other columns. A text that was an error under the former names had no other meaning, and is answered.

**Test.** `script::names` in the node's `queries` suite.

**Cost.** Such a look back is bound twice more, in a sandbox. Fewer are refused than by the first fix.
