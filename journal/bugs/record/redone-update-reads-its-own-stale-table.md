# record/redone-update-reads-its-own-stale-table

**Found by** an independent check of the core.

lost update · plain use · P63, D10

**Showed.** An `UPDATE` or `MERGE` of over 1,024 keys read its own table a second time, by a join or a subquery. A correction of 100 was confirmed before its commit, and became 1 instead of 101. Release 0.6 has it too.

**Cause.** A [redo](../../redoing-keys.md) binds only the target to the touched rows, and every other mention of the table stays at the first snapshot. That is PostgreSQL's rule, but P63 promises more. The [same mistake in upserts](redone-upsert-reads-its-own-stale-table.md) had been mended only there.

**Fix.** Any query of a redo that reads the statement's table makes the statement begin again. That replaces the upserts' own test. The cost is that such a statement [may never end](rereading-upsert-never-ends.md) while others keep correcting its keys. It costs the main job nothing.

**Test.** The case, and `redoing::a_write_that_rereads_its_table_is_not_redone`. One statement of `redone_keys_are_as_if_the_statement_had_come_last` demanded a redo of such a subquery, which now reads another table.
