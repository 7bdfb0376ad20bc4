# saving/stale-home-saves-elsewhere

**Showed.** A producer kept a `Tallyfold-Home` whose address went to another cluster, and its batch was saved there.

**Cause.** The hint was a bare address.

**Fix.** The hint ends in `/c/` and the cluster's id. A node of another cluster answers such a path with a retryable 503, before it looks at the token.

**Test.** `batches::a_home_whose_address_has_gone_to_another_cluster_takes_no_batch` in `end_to_end`.

**Cost.** The hint has a path. A producer that puts `/v1/...` after it needs no change; one that compares it with an address does.
