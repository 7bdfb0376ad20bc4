# sql/column-option-ignored

**Showed.** `CREATE TABLE t (a INT AUTO_INCREMENT)` made a plain column, and `a INT NULL NOT NULL` was accepted. So were `AUTOINCREMENT`, `IDENTITY`, `ASC`, `DESC`, `SRID`, `AS`, `GENERATED` and `ON UPDATE` after a type, also in `ADD COLUMN`, and `CREATE OR ALTER TABLE`. Found by an independent check.

**Cause.** The parser takes the words of other dialects before it asks whether they belong to this one, and leaves them out of its tree. And `NULL` was not compared with `NOT NULL`.

**Fix.** A `CREATE TABLE` or `ALTER TABLE` is refused if one of its keywords is missing when its tree is written out again. `NULL` with `NOT NULL` is an error, as in PostgreSQL.

**Test.** `statements::no_option_of_a_table_or_a_column_is_ignored` in the SQL crate.

**Cost.** None.

**Attack.** An independent check sent some 9,000 declarations to a node with the fix and to one without: each keyword as a bare name of a column, table, constraint or option, as a type and as a value, and the spellings of types and of `ALTER TABLE`.
Besides the skipped words, only an empty `WITH ()` is newly refused, as PostgreSQL refuses it. A `CHECK` with `NOTNULL` and a `DEFAULT` with `trim(BOTH FROM …)` are still refused, but the error now names that word.
