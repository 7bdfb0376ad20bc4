# sql/ambiguous-name-takes-the-first

**Showed.** `SELECT meter FROM (SELECT * FROM readings r JOIN meters m ON m.feeder = r.meter) q` gives the first of the two columns called
`meter`. PostgreSQL refuses the name as ambiguous.

**Cause.** All but the first column of a name are renamed for DataFusion, which then finds only that one.

**Fix.** `syntax/ambiguity.rs` refuses such a name wherever it is read, and a sort key that two different output columns have.

**Test.** `script::meaning` in the `queries` suite of `tallyfold-node`.

**Cost.** None.
