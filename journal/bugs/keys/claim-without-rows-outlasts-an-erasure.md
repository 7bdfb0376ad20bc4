# keys/claim-without-rows-outlasts-an-erasure

**Showed.** An independent check of keys suspected it, and a story repeats it. A meter was handed over to a partition, and erased before it had a row there. The ledger kept its fingerprint. There is no case, since no interface shows fingerprints.

**Cause.** Only the shards that had lost rows were searched for keys without any.

**Fix.** The keys that such a search finds are looked for at their other owners too. To search every shard would scan the whole table in each round.

**Test.** `years::an_erasure_releases_a_claim_that_has_no_rows` in the node's `queries`.
