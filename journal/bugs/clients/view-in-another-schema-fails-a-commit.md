# clients/view-in-another-schema-fails-a-commit

**Showed.** An independent check of clients renamed a column of `prod.readings` in a transaction, while another session made a view of `dev.readings`. The commit got 40001. Three sessions that ran random migrations, each in its own schema, lost 59 of 299 scripts so.

**Cause.** `plain_views_naming` in crates/model/src/plain_view.rs takes any view whose text has the table's bare name for one that reads it.

**Fix.** Under version 11, a view that the statement has not seen conflicts only if its text has the schema's name too.

**Test.** `removals::a_view_of_another_schemas_table_fails_no_migration` in `queries`.

**Left.** A table in `public` still meets views of any schema's table with its name.
