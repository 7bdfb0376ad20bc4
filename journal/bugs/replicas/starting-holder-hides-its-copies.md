# replicas/starting-holder-hides-its-copies

**Found by** an independent check of the core.

**Showed.** A replaced worker had the last copies. In the first moment after its start they were listed as lost, and a give-up took them.

**Cause.** A worker lists a shard among its quarantined ones only if its layout says that it has been released. One that has just started has no layout, and one that has just woken has an old one.

**Fix.** A worker that has the shard learns the newest layout before it gives an inventory. If it cannot, it counts as silent.

**Test.** The case, and `a_replaced_holder_counts_from_the_first_moment_after_its_start`.

**Cost.** One call to a gateway for each inventory in a search for lost batches or manifests.
