# sql/end-cuts-a-statement-short

**Showed.** `DELETE FROM t WHERE CASE … END END AND n = 2`, with one `END` too many, removed every row, and the shell exited with 0. `INSERT … VALUES (1) END, (2)` saved one row, and a `SELECT` lost its later clauses.
`SELECT 0b11` gave 0, in a column called `b11`, and `DELETE FROM t WITH (x)` removed every row. PostgreSQL 15 refuses them all.

**Cause.** The parser stops at an `END` that follows a whole statement, as if a block ended there, and nothing asked whether text was left. It also takes letters that touch a number for its name, and that `WITH` for a hint.

**Fix.** All three are errors. Views and predicates are stored as they were printed from their trees, so none has the first two forms.

**Test.** `statements::no_part_of_a_statement_is_left_unread`, in the tests of `sql`.

**Cost.** None.

**Attack.** An independent check put a stray token or clause at each place of 17 statements, some 19,000 in all, and tried each of the parser's keywords as a name in 18 places, beside PostgreSQL. No more clauses were dropped.
Two relatives were real, and are now refused by the same test's cases. `DELETE FROM t WHER (done)` took the condition for an alias with column names, which would empty a table of one column. And `U&'a'` with `'b'` on the next line gave `a`.
A third has [its own entry](unit-or-name-after-an-interval.md). Trailing semicolons, comments and `BEGIN; …; END` are read as before. `SELECT 1 end`, which PostgreSQL takes, now needs its `AS`.
Another check ran `DELETE`s with an alias, a schema and a condition in brackets, and `U&` texts in a list. None is newly refused.
