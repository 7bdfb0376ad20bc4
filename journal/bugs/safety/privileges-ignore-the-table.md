# safety/privileges-ignore-the-table

**Found by** an independent check of rights and limits.

**Showed.** `has_table_privilege` and `has_schema_privilege` were wrong for a schema's owner, and for `update` of a keyed table.

**Cause.** Each privilege stood for one global right.

**Fix.** They are worked out for each relation and schema by `Rights::require_on` and `Verb::rights`, which also authorize the statements.

**Test.** `a_token_has_the_privileges_whose_statements_it_may_run` in `end_to_end`.

**Cost.** None.
