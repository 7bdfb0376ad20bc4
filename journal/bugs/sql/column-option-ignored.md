# sql/column-option-ignored

**Showed.** `CREATE TABLE t (a INT AUTO_INCREMENT)` made a plain column, and `a INT NULL NOT NULL` was accepted. So were `AUTOINCREMENT`, `IDENTITY`, `ASC`, `DESC`, `SRID`, `AS`, `GENERATED` and `ON UPDATE` after a type, also in `ADD COLUMN`, and `CREATE OR ALTER TABLE`. Found by an independent check.

**Cause.** The parser takes the words of other dialects before it asks whether they belong to this one, and leaves them out of its tree. And `NULL` was not compared with `NOT NULL`.

**Fix.** A `CREATE TABLE` or `ALTER TABLE` is refused if one of its keywords is missing when its tree is written out again. `NULL` with `NOT NULL` is an error, as in PostgreSQL.

**Test.** `statements::no_option_of_a_table_or_a_column_is_ignored` in the SQL crate.

**Cost.** None.
