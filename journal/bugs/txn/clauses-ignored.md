# txn/clauses-ignored

**Showed.** `WITH ORDINALITY` after `LATERAL`, `TABLESAMPLE` of a subquery, `CAST(… AS INT ARRAY)`, a `JOIN` without a condition, `EXPLAIN (FORMAT JSON)`, `EXPLAIN (ANALYZE on)` and others were accepted and ignored.

**Cause.** The parser knows many dialects, and DataFusion drops what it does not look at.

**Fix.** About 120 forms were tried. `syntax/clauses.rs` refuses those that changed nothing where they should have.

**Test.** `postgres::sessions::a_clause_or_a_parameter_that_is_not_carried_out_is_refused` in `end_to_end`.

**Cost.** None.
