# known/many-batches-are-mixed

**Showed.** After an `UPDATE` or a rewriting `ALTER TABLE` of more than 16,384 batches, the retraction of one is a 409.

**Cause.** Rows keep their batch by getting a batch of their own, and one commit names all of those.

**Fix.** An `ALTER TABLE` [writes no row](../../fills-on-reading.md). Beyond the bound, an updated row [records its origin](../../shared-batches.md), by which a retraction deletes it.

**Test.** The case, and the stories `shared_batches::*`.
