# sql/with-query-read-twice

**Showed.** A `WITH` query numbers 400 rows by `row_number() OVER (ORDER BY kind)`. Joined to itself on that number, only 8 rows meet
themselves. A `ROLLUP` over `(… ORDER BY rest LIMIT 3)` has groups that add up to 400 and a total of 120. `sum(DISTINCT x)` can disagree
with its neighbours likewise.

**Cause.** The plan has a copy for each reader. Each copy lost the columns that its reader did not need, and broke ties by the others.

**Fix.** Before columns are pruned, `ties/copies.rs` gives each `LIMIT`, `DISTINCT ON` and positional window that the plan has more than
once an order without ties, over the columns that its `SELECT` reads.

**Test.** `script::gateway` in the `queries` suite of `tallyfold-node`.

**Cost.** Such a step moves and sorts more columns. A `LIMIT` without an order that is read twice now reads the whole table.
