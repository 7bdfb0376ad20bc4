# clients/rebuild-undoes-a-rivals-alter

**Showed.** In an independent check of clients, a transaction copied a table and put the copy in its place. Another client's confirmed `ALTER TABLE` was undone.

**Cause.** The guard of a displaced table looked only at its rows.

**Fix.** From version 11 it also fails if the table has been altered since it was read.

**Test.** The case, and `a_table_that_was_copied_is_taken_away_only_if_nobody_has_altered_it` in `end_to_end`.
