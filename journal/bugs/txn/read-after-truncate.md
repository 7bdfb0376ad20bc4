# txn/read-after-truncate

**Showed.** A transaction runs `TRUNCATE prices`, fills the table, and checks it with `SELECT count(*) FROM prices WHERE price < 0`. The
planner panics, the client gets XX000, "the query met a bug", and the load is lost with its transaction. The same befell every such query of
one table with a `WHERE` that was tried.

**Cause.** A template took each condition from the first fragment of a small query, but a truncated table is only rows in memory, and has
none.

**Fix.** No condition is taken out of a query of a table with uncommitted changes, and a template is given up unless each condition has
exactly one fragment.

**Test.** `transactions::a_refilled_table_is_read_with_a_condition` in the `queries` suite of `tallyfold-node`.

**Cost.** None.
