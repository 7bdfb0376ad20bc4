# sql/brackets-around-a-limit

**Showed.** `(SELECT id FROM readings ORDER BY id LIMIT 3) OFFSET 1` gives 2 rows instead of 3. `(SELECT … LIMIT 2) ORDER BY id DESC` gives
2, 1 instead of 5, 4.

**Cause.** DataFusion makes a subquery of the brackets, where PostgreSQL adds the outer clauses to the same `SELECT`.

**Fix.** The two are merged, and a clause that is given twice is refused, as in PostgreSQL.

**Test.** `script::meaning` in the `queries` suite of `tallyfold-node`.

**Cost.** None.
