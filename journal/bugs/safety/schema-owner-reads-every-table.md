# safety/schema-owner-reads-every-table

**Showed.** A token made with `--rights read --schemas portal` read every table of the cluster (P59).

**Cause.** `--schemas` only added rights, and a missing `--tables` meant all.

**Fix.** A new token with `--schemas` is stored with the list of tables that it names, even if that is empty. Version 11 enforces such a list too, so no format changes. `raw.*` names all of a schema, and `*` all tables. A gateway of version 11 takes `raw.*` for a table's name, and refuses the empty list that the command sends, so a rolling upgrade never grants more than was asked.

An existing token is not narrowed: nothing says which sources its dbt project reads. `token list` shows it with `*`.

**Test.** The case, and `the_owner_of_a_schema_reads_only_what_else_it_names` in `end_to_end`.
