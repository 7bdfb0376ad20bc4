# writes/dotted-name-joins-a-schema

**Showed.** An independent check of writes lost `public."sales.eu"` to `CREATE SCHEMA sales` and `DROP SCHEMA sales CASCADE`. `DROP TABLE IF EXISTS "q.t"` dropped `q.t`, and a table could be committed into a schema that a rival had dropped.

**Cause.** The catalog has one text for both names, and its schema is whichever exists at the moment.

**Fix.** A schema and such a name exclude each other. The target of a change must have the schema that was written, and the commit checks that this still is so. See [the decision](../../points-in-names.md).

**Test.** The case, and `a_point_within_quotes_names_no_schema` and `a_table_is_committed_only_into_the_schema_that_it_was_made_in` in `end_to_end`.

**Cost.** The check at the commit needs version 11. A change no longer takes `"s.t"` for `s.t`.
