# known/altered-batch-is-empty-and-stuck

**Showed.** After `ADD COLUMN … DEFAULT` or a new type, an earlier batch was fetched with none of its rows, and its retraction got a 409. An independent check of the documents' limits repeated it.

**Cause.** Such an `ALTER TABLE` updates every row, which moves them to batches of its own.

**Fix.** Each batch gets a [successor](../../rewriting-batch-by-batch.md) with its rows in their order, which listings, fetches and retractions take for it.

**Test.** The case, tools/rewritten-batch-cannot-be-retracted, and `rewrites::*` in `queries`.
