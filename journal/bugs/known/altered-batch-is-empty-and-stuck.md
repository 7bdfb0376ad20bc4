# known/altered-batch-is-empty-and-stuck

**Open in part:** the batch can be retracted, but is still fetched empty.

**Showed.** After `ADD COLUMN … DEFAULT` or a new type, an earlier batch was fetched with none of its rows, and its retraction got a 409. An independent check of the documents' limits repeated it.

**Cause.** Such an `ALTER TABLE` updates every row, which moves them to batches of its own.

**Fix.** Without a key, a retraction [takes the rewritten rows](../../retracting-updated-batches.md). They can be fetched under the identity that names their batch.

**Open.** A fetch of the old identity could follow that note, but P8 promises the rows in their order. A rewrite gets its rows sorted by their values, in chunks that each hold a part of every batch, so the order is gone once the old rows are erased. The rewrite would have to go batch by batch, or the default or the cast be applied on reading.

**Test.** The case, which is expected to fail.
