# edits/new-type-loses-index-and-comment

**Found by** an independent check of changes to tables. Its lines of code are those of release 0.6.

broken promise · plain use · D63

**Showed.** after `ALTER COLUMN v TYPE BIGINT`, the column's comment is NULL, its index is missing from `pg_indexes`, and `DROP INDEX` fails, in 2 runs of 2. PostgreSQL keeps both, and sql.md says that tools can read them back.

**Cause.** crates/sql/src/declare/notes.rs keeps notes by the column's position, and columns.rs:323 gives it a new one. This is from reading.

**Fix.** It is open. This has been proposed: keep notes by the column's place, which a new type leaves as it is.

**Test.** The case, which is expected to fail.
