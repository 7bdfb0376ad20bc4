# sql/expressions-of-one-name

**Showed.** Two calls of `unnest` over different subqueries gave the values of the first twice. Over groups, `ORDER BY a OR b AND c` sorted by the key `(a OR b) AND c`, and `ORDER BY x IN (SELECT …)` by any other key with `IN`. Two aggregates that differed only in that way were refused as duplicates. `+k` and `s COLLATE "C"` were taken for the bare names, so the one was no key of its own in a `ROLLUP`, and the other sorted by an output column that is called `s`.

**Cause.** DataFusion finds a computed column again by the text of its expression, and that text leaves out brackets and nearly all of a subquery.

**Fix.** Before planning, each subquery, each operand that needs brackets, a plus sign and a collation are put into a call that means nothing, in `syntax/labels.rs`. Typing takes those calls off again.

**Test.** `script::meaning` in the node's `queries` suite.

**Cost.** Planning prints each subquery once more.
