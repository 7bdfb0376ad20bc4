# sql/end-cuts-a-statement-short

**Showed.** `DELETE FROM t WHERE CASE … END END AND n = 2`, with one `END` too many, removed every row, and the shell exited with 0. `INSERT … VALUES (1) END, (2)` saved one row, and a `SELECT` lost its later clauses.
`SELECT 0b11` gave 0, in a column called `b11`, and `DELETE FROM t WITH (x)` removed every row. PostgreSQL 15 refuses them all.

**Cause.** The parser stops at an `END` that follows a whole statement, as if a block ended there, and nothing asked whether text was left. It also takes letters that touch a number for its name, and that `WITH` for a hint.

**Fix.** All three are errors. Views and predicates are stored as they were printed from their trees, so none has the first two forms.

**Test.** `statements::no_part_of_a_statement_is_left_unread`, in the tests of `sql`.

**Cost.** None.
