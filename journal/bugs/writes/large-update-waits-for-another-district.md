# writes/large-update-waits-for-another-district

**Showed.** A large `UPDATE` of one district timed out while another district's partition was down, though a query of its rows was answered (D10). `02dc40cf` carries it out.

**Cause.** `batches_to_update` picks batches without regard to their `cluster_by` values, and the update waits for each.

**Fix.** Shards are pruned by their zone maps, which have the `cluster_by` values that a batch's record lacks.

**Test.** The case.
