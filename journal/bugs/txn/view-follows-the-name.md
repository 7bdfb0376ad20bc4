# txn/view-follows-the-name

**Showed.** A plain view gave 100 for 120 after two columns were renamed, and NULL after its table was renamed and another made.

**Cause.** Its text was looked up anew each time, and `ALTER TABLE` rewrote only materialized views.

**Fix.** `ALTER TABLE` rewrites each plain view that it would give another meaning, also through a `*`, and the ledger fails it if such a view has come or changed meanwhile. What a plain view reads cannot be dropped, nor, as an independent check showed to be needed, replaced by a view whose columns would change its meaning. `DROP` also refuses a name of another kind than it says. A transaction's `DROP` fails at its commit if such a view [has come meanwhile](view-races-what-it-reads.md). A view that an earlier version has left without its table still reads the next table of that name.

**Test.** `views.slt` in `queries`, and `postgres::transactions::a_rename_or_a_drop_fails_if_a_view_of_its_table_was_made_meanwhile` in `end_to_end`.

**Cost.** A view must be dropped before its table, also with `CASCADE`. Its `*` no longer gains added columns, as in PostgreSQL.
