# repair/holders-never-hear-of-a-remade-manifest

**Found by** an independent check of repair.

**Showed.** A worker started without a manifest while its peers were paused. Afterwards the cluster was `healthy`, but replays, fetches and retractions of that epoch's batches got a 503 for good.

**Cause.** The manifest was made again, with a new digest. The feed names each epoch once, so the paused holders kept the first, and a search found nothing under the new digest.

**Fix.** A manifest is [no longer made again behind a holder's back](outage-replaces-a-whole-manifest.md). Each has been asked for the first, has noted that it lacks that, and so fetches the new one from the ledger. A search reads the ledger's own copy, and needs no holder at all. A file whose digest is not the one that its holder knows counts as lacking.

To send resealed epochs down the feed would have taken a new field and a list in the ledger's state, for holders that can no longer be unaware. The fix costs a search one more read of the index for each manifest.

**Test.** The case, and `sealing::a_manifest_that_was_made_again_reaches_running_holders_and_is_searched_without_them` in the ledger's `cluster`.
