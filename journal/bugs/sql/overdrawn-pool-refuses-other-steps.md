# sql/overdrawn-pool-refuses-other-steps

**Found by** an independent check of the fixes of queries.

**Showed.** In 256 MiB, `max` over the first 70,000 of a million sorted rows got a 413 for 36 bytes.

**Cause.** [The first fix for merges](../queries/sorts-at-the-gateway-cannot-spill.md) let them overdraw the shared pool, which then refused every other step.

**Fix.** Merges have a pool of their own.

**Test.** The case, and `spills::a_merge_leaves_memory_for_the_step_above_it` in `sql`.
