# users/load-makes-a-twin-of-a-public-table

**Found by** an independent check that worked as a data engineer.

**Showed.** `load public.readings --create` made a second table with a point in its name.

**Cause.** The argument's letters were sought among the stored names.

**Fix.** It is read as SQL reads a name, and created by its parts, so a schema must exist.

**Test.** The case, and `load::dialects::a_tables_name_is_read_as_sql_reads_it` in `end_to_end`.
