# known/altered-batch-is-empty-and-stuck

**Open.** No fix has been built.

**Showed.** After `ADD COLUMN … DEFAULT` or a new type, an earlier batch was fetched with none of its rows, and its retraction got a 409. An independent check of the documents' limits repeated it.

**Cause.** Such an `ALTER TABLE` updates every row, which moves them to batches of its own.

**A fix** would record the default or the cast, and apply it on reading. That touches scans, rollups, digests, erasure and backups.

**Test.** The case, which is expected to fail.
