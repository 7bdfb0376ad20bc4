# replicas/released-copy-is-deleted

**Found by** an independent check of storage and replication.

**Showed.** A replaced worker had the last copies of a partition. They were listed as lost while it was down, and it deleted them at its start.

**Cause.** Only present holders were asked, and a release was obeyed however old it was.

**Fix.** A released worker deletes a shard only once a write quorum of the replicas has all that it may have. Until then it gives copies like a quarantined store, and erasures wait for it. The search for losses asks every worker. See [the design](../../last-copies.md).

**Test.** `a_replaced_holder_counts_until_it_has_given_back_the_last_copies`.

**Cost.** Any silent worker holds up a give-up until it is started or retired. If the manifest of an epoch is lost too, and the released copy has only some of its batches, those are not taken back, and the give-up is refused until that folder is moved away.
