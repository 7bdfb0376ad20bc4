# replicas/rewritten-rows-are-given-up-twice

**Found by** an independent check of operations.

**Showed.** A batch of 10 rows was rewritten by `ADD COLUMN … DEFAULT`, and all copies were lost. The give-up and every later answer named 2 batches and 20 rows. `02dc40cf` does the same.

**Cause.** A loss counts a batch and its successor alike.

**Open.** By the code, a loss's `removed` amount cannot take the first batch, since readers set that against the ledger's tallies of retractions. It needs an amount of its own in the stored loss and in backups. For an epoch without a manifest, nobody knows which batches had successors. This was not built.

**Test.** The case, which is expected to fail.
