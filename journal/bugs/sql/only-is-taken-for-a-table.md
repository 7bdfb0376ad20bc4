# sql/only-is-taken-for-a-table

**Found by** an independent check of the clients.

**Showed.** `DELETE FROM ONLY t` emptied a table called `"only"`, and left `t` alone.

**Cause.** The parser takes the word for a table's name, and `t` for its alias.

**Fix.** An unquoted `only` with an alias and no `AS` means the table of that alias. A table that is called so needs quotes there, as in PostgreSQL.

**Test.** The case, and `expressions` in the `sql` suite.
