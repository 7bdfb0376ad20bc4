# pairs/survivor-in-an-outlined-epoch

**Showed.** An independent check of [that fix](erasure-bars-other-months-and-meters.md) looked back at a snapshot between a `DELETE` and its commit, beyond `detailed_batches`. It got a 503 that no retry ended. No release had this.

**Cause.** The survivor is sought at the `DELETE`'s own snapshot, and only the query's had been fetched from the manifests.

**Fix.** The search fetches its own.

**Test.** The case, and `years::a_survivor_is_found_in_an_outlined_epoch` in the node's `queries`.
