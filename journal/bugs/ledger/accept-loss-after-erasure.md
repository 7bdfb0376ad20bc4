# ledger/accept-loss-after-erasure

**Showed.** After `cluster accept-loss`, a table that had ever had an erasure got nothing back from `set-aside`, and all its batches were listed as lost.

**Cause.** A store that was set aside was asked whether it suits the asker's erasure like a peer, but it never hears the ledger, and so suited none.

**Fix.** Its mark decides. It gives a batch if it is as clean as the asker needs. If it is cleaner than the ledger knows, only batches that hash to their digests are taken.

**Test.** `garbage::a_store_that_was_set_aside_after_an_erasure_gives_its_batches_back`, in ingest's stories.

**Cost.** An erasure that was both forgotten and unfinished leaves no mark, so its rows may stay removed from a batch that is older than the last erasure which the ledger remembers.
