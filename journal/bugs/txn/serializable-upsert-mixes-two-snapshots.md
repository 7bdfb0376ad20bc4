# txn/serializable-upsert-mixes-two-snapshots

**Found by** an independent check of the change that repeats lone writes in one place, which had caused it.

wrong answer · plain use · P39

**Showed.** Under `SERIALIZABLE`, a large lone upsert saw a rival's new key beside the former value of another table, which the same rival had changed.

**Cause.** A statement whose first run has read no table counts as lone at any level. Its redo then read tables, and passed over keys, with no check of either. Nor were the reads of a second try checked.

**Fix.** Above `READ COMMITTED` no try is redone. A later try that has read a table, or passed over a key, commits only if those tables are unchanged, and else fails with 40001. So at those levels a large upsert begins again after each rival, as in release 0.6.

**Test.** The case.
