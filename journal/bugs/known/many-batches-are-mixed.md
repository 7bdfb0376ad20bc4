# known/many-batches-are-mixed

**Showed.** After an `UPDATE` or a rewriting `ALTER TABLE` of more than 16,384 batches, the retraction of one is a 409.

**Cause.** Rows keep their batch by getting a batch of their own, and one commit names all of those.

**Fix.** Open. The bound was raised from 4,096, and [those on rows and bytes are gone](../../rewriting-batch-by-batch.md). At 16,000 batches a statement took 20 s of CPU in the tests' build, so a higher one would turn updates that work into timeouts. To end it, a stored batch must keep the origins of runs of its rows, and a retraction must remove such a run.

**Test.** The case, which is expected to fail.
