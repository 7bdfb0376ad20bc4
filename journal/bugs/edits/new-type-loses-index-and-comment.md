# edits/new-type-loses-index-and-comment

**Found by** an independent check of changes to tables. Its lines of code are those of release 0.6.

broken promise · plain use · D63

**Showed.** after `ALTER COLUMN v TYPE BIGINT`, the column's comment is NULL, its index is missing from `pg_indexes`, and `DROP INDEX` fails, in 2 runs of 2. PostgreSQL keeps both, and sql.md says that tools can read them back.

**Cause.** crates/sql/src/declare/notes.rs keeps notes by the column's position, and columns.rs:323 gives it a new one. This is from reading.

**Fix.** The ledger took the former position for a dropped column, and forgot its notes. From version 13 on, an `ALTER TABLE` first moves them to the shown column with the same place. Keeping notes by place instead would have changed the meaning of stored ones. It costs the main job nothing (reasoned).

**Test.** The case, and the end of `catalog_keys.slt`.
