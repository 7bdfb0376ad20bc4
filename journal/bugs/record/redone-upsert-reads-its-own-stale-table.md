# record/redone-upsert-reads-its-own-stale-table

**Found by** an independent check of the change that repeats lone writes in one place, which had caused it.

lost update · plain use · P63, D10

**Showed.** A large upsert of new keys had a subquery on its own table in `DO UPDATE`. A rival saved 100 for one key before the commit, and the upsert made that 1 instead of 101.

**Cause.** The proposed rows were abandoned only when a query that had run named the table. That of `DO UPDATE` first ran in the redo, at the first snapshot, where nothing looked at its tables.

**Fix.** The redo looks too, and the statement begins again. Only such statements pay, with a second try.

**Test.** The case, and `redoing::an_upsert_that_reads_its_table_is_not_redone`.
