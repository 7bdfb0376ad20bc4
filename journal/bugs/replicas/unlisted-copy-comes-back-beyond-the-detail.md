# replicas/unlisted-copy-comes-back-beyond-the-detail

**Found by** an audit of the tests, which saw that [this bug's case](unlisted-copy-of-an-outlined-epoch.md) had been loosened. This is that case as it was in release 0.5.

**Showed.** A worker died between a batch's copy and its entry. The epoch was outlined, and its holders lost their rows and manifests. The give-up took all 101 batches, although that worker was back with one.

**Cause.** Only an epoch's fingerprints show that a copy without an entry was committed, and an outline has none.

**Fix.** A replica of the ledger outlines an epoch only once every worker has said that its disk has the entries of all its copies that far. A released shard counts until it is deleted.

The first idea was to outline nothing while any worker is away, which a large cluster always has. But the answers are remembered, and an epoch is months old when its turn comes, so only a worker that has been away for as long holds anything up. A replica that restarts has forgotten them, and waits until a dead worker is retired. The ledger meanwhile grows by five bytes a batch.

Each replica asks each worker 16 times in `detailed_batches` batches, and a silent one until it answers. It needs version 13.

**What stays.** A disk that is put back to that very second, after its worker has answered, still has a copy that nothing vouches for. So has `set-aside`.

**Test.** The case, and `give_ups::no_epoch_is_outlined_while_a_worker_may_have_such_a_copy` in `stories`. Two older stories killed their worker before the epoch was outlined. They now put its disk back afterwards, so that they still meet an outline.
