# connectors/load-creates-no-table-in-a-schema

**Showed.** An independent check of the tools' fixes got a 404 from every `load staging.t --create`. No release had this.

**Cause.** The look for the table's comment cast a name to `regclass` that only statements understand.

**Fix.** It finds the table in the catalog by its schema and name.

**Test.** The case, and `types_are_guessed_in_a_schema_too`.
